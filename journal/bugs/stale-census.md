# A new leader started from an old list of readers

This stays open for a reader that no voter has saved.

## Found by

An independent tester of the readers (a model).

## How it showed

After a clean stop of all nodes (5 of 8 rounds) or a rolling restart (1 of 8), a reader that had just closed was listed again and held up waits. One that had just opened
and was paused was missing, so `wait_applied` returned while it had an old version.

## First cause, and its fix

A voter saved its copy twice a second, and not at a stop. After a start it waited half a second before it asked for the list, and counted as ready meanwhile.
The leader also acknowledged a closing before the voters had it.

- A voter asks at once, and is ready only when a leader has answered.
- It saves each change at once, and waits up to 250 ms for that before it tells the leader that it has it. A stop waits up to 2 s for the disk.
- A closing is acknowledged like an opening, once the voters have it.

## Two more causes

The tester's script still lost the paused reader once in about 150 stops of all nodes, at load 60. No logs were kept, so that round itself can't be traced. The guess was a stall.
Pausing one follower of three while the reader opens gives the same loss, in two ways. Each showed in one of 12 rounds, the second once the first was fixed. The voters' files were read before the restart:

| Files that had the reader | Cause |
|---|---|
| Two | The leader left the stalled voter out, and that one was elected next. Raft elects by the log, and the list is not in it. The new leader then replaced the good copies with its own. |
| None | Opening gave up after 1.5 s, which is also how long a client waits for one silent voter before it tries the next. |

## Second fix

- Revisions are ordered across leaders, by Raft's term. A voter names itself and its revision in each call, and hands its copy in if that is newer than what a new leader has.
- Until a majority has called, the leader gives out no copy, and no wait without `count` returns. It takes a newer copy from the others during its first 8 s.
- It takes over only the difference between the copies, and nothing about a reporter that it has heard itself.
- An opening or a closing is acknowledged once a majority has it. A leader that no voter had called yet used to acknowledge at once.
- Opening waits up to 8 s.

| Option | Why not |
|---|---|
| The union of the copies | It needs no order, but each voter that was away would bring back the readers that had closed meanwhile. |
| Openings in the log | It changes the stored format, and a fleet's restart would be thousands of entries. |
| Opening fails unless it is listed | A worker could no longer start while the catalog is away, or the list is full. |

## What stays open

Three waits have limits, so that the list never stops a read: 8 s for the opening, 2 s for the majority, and 250 ms for a voter's disk. A reader is lost if it is silent,
and the leader changes before any voter that the next one hears has it in memory or on disk.

A reader that closes just as all nodes stop, and exits before it finds the next leader, [stays listed](rolling-restart-leaves-dead-readers.md).

## Test

In `python/tests/faults/test_paused_readers.py`, for the first fix: `test_a_clean_stop_keeps_a_reader_that_has_just_opened` and `test_a_restarted_voter_passes_the_check_only_with_the_present_list`.
For the second: `test_a_leader_with_an_old_copy_of_the_list_takes_the_newer_one` and `test_a_reader_that_opens_while_the_catalog_stalls_is_listed`.

In `crates/proto/tests/proto/fleets.rs`: `a_reporter_hears_that_a_reader_has_closed_once_the_voters_know_it`, `a_voter_that_leads_before_it_has_renewed_its_copy_knows_a_paused_reader` and the two
after it. `a_paused_reader_that_no_voter_has_saved_is_still_waited_for` is expected to fail.

## Cost

- Opening and closing a reader wait for two syncs of each voter's disk, or 250 ms at most, and up to 2 s while no majority has called the leader. The same reporter's next report waits behind that.
- While the catalog is out of reach or the list is full, opening a reader takes 8 s or its `timeout`, where it took 1.5 s.
- Each voter writes its copy once for each new leader.
- Protocol 6. The file is as it was.

**How it ended.** No wait rests on the list any more: [the caller says whom to wait for](../whom-to-wait-for.md). `a_new_leader_passes_over_no_reader_that_it_has_never_heard_of_and_answers_at_once` asserts that.
