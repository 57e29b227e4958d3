# A revert calls an intact version lost

**Found by** an independent tester of the write path (a model).

**Symptom.** A `revert` waited while both holders' disks gave `EIO`. When they worked again it was refused for good, though the version read back exactly.

**Cause.** Reverts and readers use the verdict that [lost an unsaved version](version-is-lost-once-its-disks-are-well-again.md).

**Fix.** The same as there.

**Test.** `a_repair_that_fails_while_a_disk_does_proves_no_loss_and_is_tried_again_at_once`.

**Cost.** Nothing more.
