# `version` named a version for shared arrays that held a mix

## Found by

An independent tester of the documented limits (a model).

## How it showed

Two processes had readers on one mapped file. One was killed while it applied version 2, and the survivor's `reader.version` still said 1. Two live readers that applied different versions at once also left a mix.

## Cause

`version` was the reader's memory of its own last write. Such readers share no state.

## Fix

A reader keeps the sums of the version that it gave to shared memory. `reader.version` sums the arrays again, and is `None` if they differ. In Rust that is `Reader::finds_overwritten`.
A shared lock and dirty mark would be cheaper to read, but [processes that share memory needn't share a place for them](../shared-memory.md), and they wouldn't notice a writer that is no reader.

Shards that cast or overlap have no sums. They get a checksum, from a private copy, since a peer may write the arrays at any time. `Subscriber.version` does the same through weak references.
Where the target's own code fills it, the checksum can only come from its tensors, just after the load.

The mix is detected, not prevented. The list of readers at first still gave the last write. Now a Python reader or subscriber whose memory is shared has a thread, which sums the arrays before each roll call is answered.
It is a Python thread, since only the holder of the GIL can tell that the arrays are still mapped. A read waits such a sum out, whatever its timeout.
The leader began a wait anew every 2 s, which a longer sum would have starved, so it now waits up to 60 s for the answers.

A Rust `Reader` has no arrays between calls, so its caller must answer `Reader::roll_calls`. A roll call that comes while a read is checking the same arrays is answered without a sum.

## Test

`python/tests/test_shared_arrays.py`, and `test_a_subscriber_names_no_version_for_tensors_that_another_has_half_written` in `python/tests/torch_sync/test_other_mappings.py`.

## Cost

Each use of `version`, and each roll call, passes over arrays that map a file or shared memory, and a whole version is always summed for them. If they cast, each apply also makes a temporary copy. None of it was timed. Private arrays pay nothing.
