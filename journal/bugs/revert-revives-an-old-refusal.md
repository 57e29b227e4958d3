# A revert made a sound store `FULL` again

**Found by** an independent tester of the core (a model).

**How it showed.** A small store had refused an extent of version 2, which committed on others. After a revert to version 1, the check
failed for good.

**Cause.** A refusal counted until the model's newest version came from that publish or a later one. A revert, or removing the newest, makes
it an earlier one again.

**Fix.** The leader asks the writer groups how far they have committed, which never goes back.

**Test.** `a_refusal_is_a_problem_until_the_model_has_another_version_or_is_gone`, in `crates/proto/tests/proto/restarts.rs`.

**Cost.** None.
