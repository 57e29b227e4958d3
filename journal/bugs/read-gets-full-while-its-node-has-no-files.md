# A read gets `Full` while its node has no free file

## Found by

An independent tester of the core (a model).

## How it showed

A node's limit on open files was lowered with `prlimit` for 10 s. A reader that was already connected needed a new buffer, and `fetch(timeout=30)` raised `Full` after 4 s. If the node is paused instead, the reader does without it.
Nothing else has caused it, since a node keeps an eighth of its files from connections.

## Cause

A shared buffer and a spill file each take a descriptor. `Memory::allocate` and the spill's `no_room` call every failure `Full`, which the reader takes as final.

## Fix

**Open.** None of these was built.

| Option | Trouble |
|---|---|
| `Memory::allocate` gives `Unavailable` for a lack of descriptors | Its other callers would retry too, and hang where a limit is simply too low. |
| `no_room` keeps the kind of the file's error | A spill folder that can't be written would then hide a real lack of memory. |
| Only the spill's lack of descriptors is `Unavailable` | It is the likeliest fix, but misses a node that may not spill. A reader with no network of its own would wait for as long as the lack lasts, where now it is told the cause. |

## Test

`test_a_read_does_without_a_node_that_can_open_neither_a_buffer_nor_a_spill_file` in `python/tests/faults/test_open_edges.py` is expected to fail. A read that finds no open link to the node does without it, so the test may pass.

## Cost

The caller has to read again. The message says "Too many open files".
