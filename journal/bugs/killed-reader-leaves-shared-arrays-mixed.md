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

The mix is detected, not prevented. **The list of readers still gives the last write.** It could know better only if every report summed the arrays.

### An attempt that was undone

Commit 0d7a9270 gave each Python reader of shared memory a thread, which summed the arrays before each roll call was answered. The leader waited up to 60 s for the answers. That passed the test of the list, but a tester found five bugs in it:

| Bug | Why |
|---|---|
| [A crash when the memory is freed after `close`](roll-call-sums-memory-after-close.md) | `close` didn't wait for the sum. |
| [Offloading a tensor fails](offload-fails-after-fetch.md) | The sum borrowed every tensor between calls. |
| [A polling subscriber is still counted](polling-subscriber-confirms-a-mix.md) | A sum that couldn't be made counted as a match. |
| [Healthy readers aren't confirmed](timeout-confirms-no-reader-of-large-shared-memory.md) | A large sum outlasts a wait's last roll call. |
| [A wait takes a minute](wait-takes-a-minute-after-shared-arrays-are-mended.md) | Nobody asked again within the leader's 60 s. |

The first two took only plain use, whereas this bug takes a foreign write, and `version` shows it. So the whole attempt was undone.

Its flaw was to touch the caller's memory between calls, when the caller may free or resize it. Holding the GIL doesn't help, since a tensor from `torch.frombuffer` doesn't keep its mapping open.
Another attempt must sum only within the caller's own calls, or learn of a write without reading the arrays. It must pass `python/tests/torch_sync/test_between_calls.py`.

## Test

`python/tests/test_shared_arrays.py`, whose test of the list is an expected failure, and `test_a_subscriber_names_no_version_for_tensors_that_another_has_half_written` in `python/tests/torch_sync/test_other_mappings.py`.

## Cost

Each use of `version` passes over arrays that map a file or shared memory, and a whole version is always summed for them. If they cast, each apply also makes a temporary copy. None of it was timed. Private arrays pay nothing.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
