# One store's silent link stops the archive

**Found by** an independent tester of the core (a model).

**Symptom.** The bucket didn't answer one store. Nothing was archived, though the other holders could have uploaded.

**Cause.** The leader never gave a running order to a second store, and forgot a store's failures with each version.

**Fix.** After 10 s without an answer, the holders that are idle get the store's parts too, and the first answer counts. Only idle ones do, so that a slow bucket isn't sent everything twice. The store is the last choice for ten minutes, or until it answers.

**Test.** `a_store_whose_uploads_hang_is_raced_and_gets_none_of_the_next_version`.

**Cost.** The last extents of a slow upload may go up twice.
