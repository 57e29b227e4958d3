# Repair ignores the archive after a revert

**Found by** an independent tester of the archive (a model).

**Symptom.** A revert's original left the cluster, and then all files were lost. The version stayed lost, though the bucket had its bytes.

**Cause.** The catalog can name only the manifests of versions that still exist, and the revert had none.

**Fix.** A revert and a restored version are always due, so each has a manifest of its own.

**Test.** `a_revert_is_due_and_repair_can_take_it_from_the_archive`.

**Cost.** One upload for each.
