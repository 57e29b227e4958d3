# A version is lost in the moment that its disks work again

**Found by** an independent tester of the write path (a model).

**Symptom.** Both holders' disks gave `EIO` for 15 s while a version was unsaved. Just after they were back, `commit.wait()` raised `Lost`, and the intact files were freed.

**Cause.** A failing disk tells repair that it has no such chunk, so the leader recorded a failed repair. That record counted for as long as the list of sources was the same, which it is once the disks are back. The next attempt was a minute away.

**Fix.** A source is now a store *and* the time since which it has been steady: the same process, with no change of its disk between working and failing. So any such change ends the record, and repair tries again at once.
A failure is proof only after every source has sent a later heartbeat. A read for repair that meets an error probes the disk at once, and heartbeats count the failures, so an outage between two heartbeats shows too.

I first meant to have a failing disk answer `Unavailable`. But repair drops a source that answers so, and a disk that has turned read-only over one bad sector has scraps that repair needs.

**Test.** `a_repair_that_fails_while_a_disk_does_proves_no_loss_and_is_tried_again_at_once`.

**Cost.** A real loss is declared two heartbeats later. Heartbeats have one more field.
