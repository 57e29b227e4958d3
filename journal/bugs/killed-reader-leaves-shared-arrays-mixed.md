# `version` named a version for shared arrays that held a mix

**Found by** an independent tester of the documented limits (a model).

**How it showed.** Two processes had readers on one mapped file. One was killed while it applied version 2, and the survivor's `reader.version` still said 1. Two live readers that applied different versions at once also left a mix.

**Cause.** `version` was the reader's memory of its own last write. Such readers share no state.

**Fix.** A reader keeps the sums of the version that it gave to shared memory. `reader.version` sums the arrays again, and is `None` if they differ. In Rust that is `Reader::finds_overwritten`.
A shared lock and dirty mark would be cheaper to read, but [processes that share memory needn't share a place for them](../shared-memory.md), and they wouldn't notice a writer that is no reader.

**Still open.** The mix is detected, not prevented. Shards that cast or overlap have no sums to compare. `Subscriber.version` and the list of readers still give the last write. There was no time for those.

**Test.** `python/tests/test_shared_arrays.py`. Its case that casts is an expected failure.

**Cost.** Each use of `reader.version` passes over arrays that map a file or shared memory, and a whole version is always summed for such arrays. Neither was timed. Private arrays pay nothing.
