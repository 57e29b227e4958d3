# One unreadable version stops the archive

**Found by** an independent tester of the archive (a model).

**Symptom.** Both holders of a waiting version died, and no later version was archived.

**Cause.** Only the oldest due version was ever uploaded. Its holders might return, so it was never skipped.

**Fix.** The leader uploads the oldest version that can be read, and leaves one that can't as soon as there is another. `status` names the extent that is missing.

**Test.** `a_version_whose_holders_are_down_waits_behind_the_others`.

**Cost.** The version that was left begins again.
