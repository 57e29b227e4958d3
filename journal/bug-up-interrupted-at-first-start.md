# An interrupted first `up` spoils its folder

**Open.** No fix was tried, for lack of time.

**Found by** an independent tester of the latest changes (a model).

**How it showed.** After Ctrl-C or a kill while the first `reshard up` made its folder, every later `up` there failed with "node-0/catalog already belongs to a voter".
It came once in 27 rounds of random kills, and three times of three when aimed. The folder has no data yet, and deleting it helps, but the error doesn't say so.

**Cause.** `crates/cli/src/up/folder.rs` takes a missing `up.json` for an empty folder, but writes that file last, and `create_cluster` refuses its own leftovers.

**A fix would take** a mark, written first and removed last, that lets the next `up` begin again. A missing `up.json` is not enough, since a folder with data may have lost it.

**Test.** The expected failure is in `python/tests/faults/test_first_start.py`.
