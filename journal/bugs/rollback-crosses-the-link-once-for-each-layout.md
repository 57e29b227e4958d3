# A rollback crosses the link once for each layout

**Found by** an independent tester of reads (a model).

**How it showed.** With seven overlapping cuts, a revert took 4.4 times a sparse version's bytes over the link.

**Cause.** A keeper declines patches that go backwards, and forwards each cut to a store. It shares only equal cuts.

**Fix.** A far keeper takes the change back from a store uncut, once, and cuts it for every asker. It keeps that among the parcels that it passes on, since its chain leads only forward. A revert now takes 1.0 times a sparse version's bytes.

**Test.** `test_a_revert_crosses_the_link_once`, in `python/tests/faults/test_far_readers.py`.

**Cost.** If the stores have no short change, the keeper learns that from each before it passes the order on.
