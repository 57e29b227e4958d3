# A busy link is taken for a wrong MTU

This bug is open.

## Found by

An independent tester of the fix for a leader with a wrong MTU (a model).

## How it showed

Readers filled the voters' links, which had 8 Mbit/s and queues of 60 kB. Leaders blamed the MTU and gave way once or twice in 90 s, in
four of four runs. In two of them, pins timed out after 8 s. Without the echoes, the same load changed no leader.

## Cause

By reading: a queue that is limited in bytes drops large packets and passes small ones. `try_link` can't tell that from a wrong MTU
after two tries of 4 s.

## Fix

None was tried. A link could count as sound while other large messages, such as entries or extents, get through it.

## Test

`test_readers_that_fill_the_links_depose_no_leader` in `python/tests/faults/test_bad_moments.py` is expected to fail. It watches for 80 s,
so it can miss the bug.
