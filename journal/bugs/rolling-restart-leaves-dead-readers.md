# A rolling restart leaves dead readers listed

This is open.

## Found by

An independent tester of the readers (a model).

## How it showed

Workers were ended with SIGTERM and replaced, while the nodes were restarted in turn. Of 285, four stayed listed as `silent` and held up waits without `count`. They had no node, and
ended within 0.13 s of the leader's stop. In another run two that had a node stayed too, probably since theirs was the leader. Workers that exit by themselves left none.

## Cause

A reader without a node shows its death by its lifeline, which goes to one leader. Between that leader's end and the reader's first report to the next there is none, and a death looks like a pause.

## What was tried

A node that stops now [reports the readers that end with it](dead-readers-hold-waits.md), which narrows the case of those that had one. Nothing was built for the others.
A lifeline to every voter would show the death to the next leader, at a connection for each voter and process. But followers would have to keep lifelines and remember their ends, the copies
of the list would have to name them, and a rolling restart breaks those too, so the gap would only narrow. A mistake there drops a live reader. Dropping such readers sooner would bring back
[a wrong answer](paused-reader-leaves-the-list.md).

## Test

`a_reader_without_a_node_that_ends_during_an_election_leaves_the_list` in `crates/proto/tests/proto/fleets.rs` is expected to fail.

**How it ended.** No wait rests on the list any more: [the caller says whom to wait for](../whom-to-wait-for.md). `a_dead_reader_holds_no_wait_up_even_for_its_own_name` asserts that.
