# A trainer never learnt which saves its saving process had agreed on

## Found by

A lead from a reading of the code, which its author (a model) reproduced.

## How it showed

One rank missed a save in process mode, and a new id set the ranks right. A later blocking save was still refused for
that miss.

## Cause

Each process had its own record of the saves that the ranks had agreed on. The trainer's grew for ever, and an old miss
in it could also have cancelled out a new one on another rank.

## Fix

The saving process writes its count to shared memory, where the trainer reads it.

## Test

`test_torchs_saving_process_knows_the_order_the_shards_and_the_missed_saves`, in
`python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

None.
