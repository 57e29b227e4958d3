# The trial of a backup hijacks the archive

**Found by** an independent tester of the archive (a model).

**Symptom.** One test version from a tried backup won every later default restore.

**Cause.** The restored cluster kept its original's series, and its numbers leap.

**Fix.** `reshard restore` stops each archive. The setting stays, so that `status` says why nothing goes up, a wait fails at once, and repair can still read the bucket. Setting the URL again begins a new series, which supersedes the old one only up to the backup. At feature level 1 the setting is dropped.

**Test.** `a_restored_cluster_writes_nothing_to_its_originals_series`.

**Cost.** After a real restore, the operator must set each archive again.
