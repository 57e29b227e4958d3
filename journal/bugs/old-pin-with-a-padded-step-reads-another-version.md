# An old pin with a padded step read another version

**Found by** a tester (a model).

**How it showed.** A trainer of release 0.6 had pinned `step:0004`. After the upgrade that name gave the version of training step 4, with no error, and a checkpoint with such an id seemed not to exist.

**Cause.** The name was parsed as a number, and the catalog looked only for a pin that is spelled `step:4`.

**Fix.** Only the plain spelling names a step, and any other names a pin. Having the catalog count every pin that parses so was weighed, but holds by step are in the log, and would replay differently.

**Cost.** `step:0004` no longer means step 4.

**Test.** `a_logged_pin_that_is_spelled_like_a_padded_step_keeps_its_version`.
