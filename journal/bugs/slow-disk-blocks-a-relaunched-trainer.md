# A slow disk blocks a relaunched trainer

## Found by

An independent tester of writes and saving (a model).

## How it showed

`publish` blocked for 34 to 92 s on 32 MiB, though every extent had a healthy holder.

## Cause

The new writer reads its base from one holder at a time, and waits for as long as that sends keepalives.

## Fix

A fill asks the next holder too if no answer has begun after 3 s, and reads the bytes of the first that begins. A store that has taken four times as long as
the winner is raced at once for the next 10 s, so that a large model doesn't wait 3 s for each extent. It isn't skipped, since it may be the host's own, which spares the link.
The same `publish` now blocks for 3.1 s.

## Test

`test_a_relaunched_trainer_takes_its_base_from_the_healthy_holders` in `python/tests/faults/test_slow_reads.py`.

## Cost

Where stores take over 3 s for an extent because all are busy, both holders may rebuild it, and it may cross a link although the host has it.
