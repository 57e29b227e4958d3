# A request that needed a version was answered by weights that were none

**Found by** [the engines' record](../engine-record.md), and again by an independent tester (a model), who reset an engine's weights after its follower had stopped.

**How it showed.** A load had [failed](two-http-processes-mix-their-updates.md), and for the next second requests with `X-Reshard-Needs-Version` got tokens labelled `unknown`. The label was true, but TRL's asynchronous loop
trusts the header alone. The engine's own reload opens the same gap, and a request that was already running had no protection at all.

**Cause.** The header was checked only on the way in, against what the HTTP process had last heard from the ranks.

**Fix.** Each part of the answer is checked against the weights that made it, as for [a least step](../least-step.md). A label counts as a version only if it is a number and reshard has set it.

**Test.** `test_a_request_that_needs_a_version_gets_no_token_of_weights_that_are_none`, in `python/tests/test_least_step.py`.
