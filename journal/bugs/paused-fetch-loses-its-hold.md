# A reader that was paused while it got patches lost its hold

## Found by

An independent tester of the catalog (a model).

## How it showed

A reader was stopped for 15 s just after it had begun to stage. Retention deleted its version, and it woke to
`NotFound`. Nodes and network were healthy.

## Cause

The node waited 10 s for the reader to take its patches, as for any peer, and then hung up. The end of that connection
is the release.

## Fix

The whole conversation under a hold has endless patience. The kernel tells the node when a local reader dies, so no
timer is needed. The node goes on pulling while it waits for the reader, or `status` would show its host as late.

## Test

`test_a_reader_that_is_paused_while_it_gets_patches_keeps_its_hold` in `python/tests/faults/test_own_node.py`. Its first
form passed without the fix, because 2.5 MB of patches fitted in the socket.

## Cost

A paused reader keeps its host's patches of that version in memory, as it does a whole buffer.
