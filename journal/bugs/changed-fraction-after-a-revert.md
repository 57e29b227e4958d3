# The version after a revert was compared with the wrong one

**Found by** the developers, from a tester's lead (a model).

**How it showed.** A trainer published its weights again after a revert. `changed_fraction` was 0, although every element differed from the version before.

**Cause.** Ranks compare with their own last version, and a revert had come between.

**Fix.** The catalog marks a version as not compared if its group's last version isn't the model's latest, so `changed_fraction` is `None`. Released formats have no
such counts, so their logs replay as before.

**Test.** `test_the_version_after_a_revert_is_not_called_unchanged` in `python/tests/test_reverting.py`.

**Cost.** None.
