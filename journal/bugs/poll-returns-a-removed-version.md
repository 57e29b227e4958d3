# A poll returned a version that had been removed

**Found by** an independent tester of the documented limits (a model).

**How it showed.** A poll timed out just after version 2 committed. Five seconds after `rm` of 2 and the saving of 3, the next poll applied 2, with `after=1` and by number.

**Cause.** [Repeated calls count as one](../watches.md), so the call that found finished work asked nobody.

**Fix.** That call asks whether the version exists, for up to half of its timeout. Work that waits for a call also asks each second. [The options](../polls-and-removals.md).
A reader that was paused or cut off at first missed any removal. It now gives its work only if the catalog has confirmed the version in this call or in the last 2 s.
A poll too short for an answer still missed a removal within that time. So the leader now acknowledges the removal of a held version only once its holds have ended or those 2 s have passed.

**Test.** `python/tests/test_polls_and_removals.py`. `a_call_never_returns_what_was_right_only_for_an_earlier_one` expected the removed version once, and now expects `NotFound` at once.

**Cost.** One read of the catalog in a poll that finds finished work, and one a second while work waits. Removing a held version takes up to 2 s, so a shorter timeout gives `Timeout` though the version is gone. From 2 s into an outage a poll times out, though its version is staged. So does a short one while the catalog takes that long to answer. Nodes have one new request.
