# Two machines of one image ended each other's holds

**Found by** an independent tester of the latest changes (a model), before any release had the bug.

**How it showed.** Two stagers had one `--host-id`, as VMs on one machine should, and their sockets' folders had the same device and inode. One was cut off for 30 s,
and its live reader's version was deleted.

**Cause.** A node's [id as a holder](core-hold-lost.md) followed from those alone. But a host id names a failure domain, and inodes are unique only within one kernel.
So the other node's renewals passed for a restart.

**Fix.** The id also follows from the running kernel's id and from the node's address. The kernel's id alone would not part machines that were resumed from one image of their memory.

**Test.** `test_a_stager_does_not_end_the_holds_of_its_clone_on_the_same_machine` in `python/tests/faults/test_holds.py`. It has one kernel, so it shows only the address's part.

**Cost.** A node that comes back after a reboot, or at another address, can't end its last process's holds, so they may last their hour.
