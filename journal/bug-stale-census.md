# A new leader started from an old list of readers

This stays open for a voter that comes to lead before it has renewed its copy.

## Found by

An independent tester of the readers (a model).

## How it showed

After a clean stop of all nodes (5 of 8 rounds) or a rolling restart (1 of 8), a reader that had just closed was listed again and held up waits. One that had just opened
and was paused was missing, so `wait_applied` returned while it had an old version.

## Cause

A voter saved its copy twice a second, and not at a stop. After a start it waited half a second before it asked for the list, and counted as ready meanwhile.
The leader also acknowledged a closing before the voters had it.

## Fix

- A voter asks at once, and is ready only when a leader has answered.
- It saves each change at once, and waits up to 250 ms for that before it tells the leader that it has it. A stop waits up to 2 s for the disk.
- A closing is acknowledged like an opening, once the voters have it.

## What stays open

Raft elects by the log, and the list is not in it. A voter that was away while the list changed, and whose log is complete, may win an election before its first call is answered.
A new leader would have to merge the copies of a majority. That needs a new message and an order among the copies of different leaders, and was not tried for lack of time.

A reader that closes just as all nodes stop, and exits before it finds the next leader, [stays listed](bug-rolling-restart-leaves-dead-readers.md).

With the fix, the tester's script lost the paused reader once in about 150 stops of all nodes, on a machine at load 60. The cause is unknown: no logs were kept, and about 130 rounds that
also read each voter's file didn't repeat it. A guess is a stall, since opening gives up waiting for the list after 1.5 s, and the leader for a voter after 1 s.

## Test

In `python/tests/faults/test_paused_readers.py`, `test_a_clean_stop_keeps_a_reader_that_has_just_opened` and `test_a_restarted_voter_passes_the_check_only_with_the_present_list`.
In `crates/proto/tests/proto/fleets.rs`, `a_reporter_hears_that_a_reader_has_closed_once_the_voters_know_it`, and the expected failure
`a_voter_that_leads_before_it_has_renewed_its_copy_knows_a_paused_reader`.

## Cost

Opening and closing a reader wait for two syncs of each voter's disk, or 250 ms at most. The same reporter's next report waits behind that.
