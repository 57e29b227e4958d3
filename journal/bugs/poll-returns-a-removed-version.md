# A poll returned a version that had been removed

**Found by** an independent tester of the documented limits (a model).

**How it showed.** A poll timed out just after version 2 committed. Five seconds after `rm` of 2 and the saving of 3, the next poll applied 2, with `after=1` and by number.

**Cause.** [Repeated calls count as one](../watches.md), so the call that found finished work asked nobody.

**Fix.** That call asks whether the version exists, for up to half of its timeout. Work that waits for a call also asks each second. [The options](../polls-and-removals.md).
A poll too short for an answer can still miss a removal of the last second, and a reader that can't reach the catalog misses any.

**Test.** `python/tests/test_polls_and_removals.py`. `a_call_never_returns_what_was_right_only_for_an_earlier_one` expected the removed version once, and now expects `NotFound` at once.

**Cost.** One read of the catalog in a poll that finds finished work, and one a second while work waits. In an outage such a poll takes half of its timeout, and one with no timeout waits for the catalog. Nodes have one new request.
