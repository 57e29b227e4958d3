# A long list of readers was never handed to a new leader

## Found by

An independent tester of the readers' list (a model). `Align` had [the same mistake](long-trail-ends-the-job.md).

## How it showed

With hundreds of readers open, a new leader with an old copy of the list never got a newer one. If it needed that voter for its majority, no wait without `count`
returned. Otherwise it went on without the paused readers.

## Cause

The catalog refuses a request of over 4,096 bytes unless it is named as one that holds a list. `Census` gained the voter's copy in [one fix](stale-census.md), and
was not named.

## Fix

- `Census` may have any size. Only a node's credential can send it, and the longest list, 65,536 readers with the longest names, is under half of a frame.
- A voter logs a warning when its copy is refused.

The other requests that are held to 4,096 bytes have only numbers, names, a warrant, or a scope of at most 1,024 bytes.

## Test

`test_a_long_list_is_handed_to_a_leader_with_an_old_copy` in `python/tests/faults/test_copies_of_the_list.py`.

## Cost

None.
