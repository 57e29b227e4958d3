# `load` makes the node fill a whole buffer

## Open

**Found by** a tester (a model).

**How it showed.** A worker on a host with a node opened a reader of 512 MiB and called `load()`. The node filled a buffer of that size which nothing used, and kept it while the reader was open and no sparse version came. So the host paid for the second copy that `load` is meant to spare. A worker that connects with `node=False` causes none.

**Cause.** Opening a reader registers its view, and the node then prepares a buffer for a first fetch (`prepare_first` in `crates/stager/src/stages.rs`). `load` never tells it that none is wanted.

**Proposed fix.** Have `load` tell the node first, which then frees its spare and prepares none for that view.

**Test.** `test_a_load_takes_no_buffer_on_its_node` in `python/tests/faults/test_open_bugs.py` is expected to fail. It reads the size of the node's shared memory.
