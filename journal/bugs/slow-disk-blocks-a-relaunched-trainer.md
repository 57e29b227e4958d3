# A slow disk blocks a relaunched trainer

## Found by

An independent tester of writes and saving (a model).

## How it showed

`publish` blocked for 34 to 92 s on 32 MiB, though every extent had a healthy holder.

## Cause

The new writer reads its base from one holder at a time, and waits for as long as that sends keepalives.

## Fix

None yet: this is open. Nothing was tried, for lack of time. The read should race the other holder, as a worker's does.

## Test

`test_a_relaunched_trainer_takes_its_base_from_the_healthy_holders` in `python/tests/faults/test_slow_reads.py`, an
expected failure.

## Cost

None yet.
