# A rollback crosses the link once for each layout

**Found by** an independent tester of reads (a model).

**How it showed.** With seven overlapping cuts, a revert took 4.4 times a sparse version's bytes over the link.

**Cause.** A keeper declines patches that go backwards, and forwards each cut to a store. It shares only equal cuts.

**Open.** There was no time. A keeper would have to take any difference uncut, and cut it itself.

**Test.** `test_a_revert_crosses_the_link_once`, in `python/tests/faults/test_far_readers.py`, is an expected failure.
