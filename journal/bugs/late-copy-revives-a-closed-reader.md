# A late copy of the list brought back a reader that had closed

## Found by

An independent tester of the readers' list (a model).

## How it showed

A reader closed just after a change of leader, and left the list. Then a voter handed in its newer copy. The reader was listed again, as silent, and held up
`wait_applied` for an hour.

## Cause

A leader takes nothing from a copy about a reporter that it has heard itself. But it forgets a reporter when that one's lifeline ends, which follows its last
reader's closing. A copy could also have the reader under a reporter that it had since left.

## Fix

For as long as it takes copies, the leader remembers which reporters it has heard, and the newest sequence of each reader that they told of.

## Test

`test_a_late_copy_does_not_bring_back_a_reader_that_has_closed` in `python/tests/faults/test_copies_of_the_list.py`, and the test of that name in
`crates/proto/tests/proto/fleets.rs`, which also has the other reporter.

## Cost

Two numbers for each reader during a leader's first 8 s, or until a majority of the voters has called it.
