# A paused reader loses its version when its node dies

This bug is open.

## Found by

The developers, while they worked out [what ends a hold](lapsed-holds.md#silence-is-not-death).

## How it shows

A reader holds a version through its host's node, and is paused. The node is killed. After 30 s the hold ends, and retention deletes the
version, although the reader is alive.

## Cause

The lifeline is the node's. Its closing tells the leader that the holder is dead, and the node's readers have 30 s to take over. A paused
reader can't.

## What was tried

Having no node name a lifeline, so that a node's death is a silence and its holds last the hour. A job that was killed in mid-read then
kept its version for an hour, and an existing test objected. So only a node whose reader has no route does that.

## What a fix would take

Each reader would keep a lifeline of its own to the leader, and a hold would end only when both had closed. That is a connection for each
reader where there is now one for each host. It has not been tried. Until then, pin a version that must outlast both faults.

## Test

`test_a_paused_reader_keeps_its_version_when_its_node_dies` in `python/tests/faults/test_paused_readers.py` is expected to fail.
