# Containers missed absent disks whose mount points were on the system's disk

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two stores in containers started without their disks and acknowledged a version, which was lost once the disks were back. It took a runtime that keeps `/etc/hosts`
on a disk of its own, or a disk of which the host mounts a subvolume. Also, a volume that was moved with all its files from `/X` to `/big/X` on the system's disk was refused.

**Cause.** The node takes the device of `/etc/hosts` for the system's disk, and the leader wanted the new path to end with the old one. It applied that test to a store with its own files too.

**Fix.** The first two are cases of [a store in doubt](volume-on-a-third-file-system.md), of which the leader takes only one. What is open there is open here.
A known store that was on the system's disk all along may lie deeper.

**Test.** The cases in `crates/proto/src/site.rs`, and the tests of that other bug.

**Cost.** That of the other bug.
