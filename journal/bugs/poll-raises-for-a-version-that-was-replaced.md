# A poll raised about a version that was gone

**Found by** an independent tester of reads (a model).

**How it showed.** Between two polls, a version with other tensors came and was removed, and a fitting one followed. The next poll raised `NotFound` for a missing tensor, which ends the guide's loop.

**Cause.** A call with `after=` returned an earlier call's failure as it was.

**Fix.** A failure that an earlier call left is tried again. A second failure is returned, or a loop of short polls would never hear of a real misfit. It is first [checked like staged work](../polls-and-removals.md): it is dropped if its version is removed, or if the client knows of a newer one.

**Test.** `test_a_poll_does_not_raise_for_a_version_that_has_come_and_gone`.

**Cost.** A real failure reaches a poller one attempt later.
