# Readers that ended with their node held up waits for an hour

This stays open for a node that is killed, or that stops together with the catalog.

## Found by

An independent tester of the readers (a model).

## How it showed

A stager and its workers got SIGTERM together. The workers stayed listed as `silent`, and `wait_applied` without `count` timed out. One of these had to come first:

| Before | Why the node's lifeline showed nothing |
|---|---|
| A hold was older than the leader, or than the node's process. | A hold's claim never gets the new lifeline, so the node names none. |
| A client in another network namespace had once used the node. | The node names none from then on. |
| Another process had a hold, and lived on. | Its claim keeps the lifeline open. |

It also showed when `reshard up` and its workers ended together, and the runtime folder was made anew. The node then has another id as a holder, so its renewals say nothing of the old claims.

The tester also found that a client out of descriptors was told to pass `--host-id`, and that a reader takes three descriptors where the manual said two. Both are corrected.

## Cause

[Listed readers share the lifeline of the holds](paused-reader-leaves-the-list.md), which must stay open, or count for nothing, while any hold may be live. A stopping node told the leader nothing.

## Fix

A node that stops hangs up on its readers, and watches their claims for up to a second. It withdraws each reader whose claim is given up, and waits up to 2 s for the leader to know.
A running reader gives its claim up only once it reports by itself, which a withdrawal can't undo. A paused one keeps it. Holds are untouched.

The node does that after its voter has stopped. Any earlier, and readers would trade their claims for lifelines to a leader that is about to go.

## What stays open

After SIGKILL, or with no leader to tell, the cases above are as they were. So is a reader that can't report by itself, and ends over a second after its node. These were not built:

| Option | Why not |
|---|---|
| A second lifeline, only for listed readers | It would cover a kill in the first and third cases. There was no time to test it. |
| Name the lifeline again once the last client of another namespace has left | A renewal that is on its way when the next one comes could let a live hold go. |
| Take a new process at the node's address for the end of the old claims | Hosts may advertise one address, and a paused reader outlives its runtime folder. |

## Test

`test_a_node_that_stops_reports_the_readers_that_end_with_it_and_keeps_a_paused_one` in `python/tests/faults/test_paused_readers.py`. It ends the reader once the node has hung up on it. Its first version ended the reader earlier,
and passed without the fix whenever the node saw that before the signal.
In `crates/proto/tests/proto/fleets.rs`, `a_reader_that_is_killed_with_a_node_that_named_no_lifeline_leaves_the_list` and
`a_dead_reader_leaves_the_list_when_its_node_comes_back_with_a_new_runtime_folder` are expected to fail.

## Cost

A node takes a second longer to stop if one of its readers is paused or finds no leader, and up to 2 s more if it has news and finds none itself.

**How it ended.** No wait rests on the list any more: [the caller says whom to wait for](../whom-to-wait-for.md). `a_dead_reader_holds_no_wait_up_even_for_its_own_name` asserts that.
