# Saves in torch's saving process mixed two steps

## Found by

An independent tester of the connectors (a model).

## How it showed

One rank got the documented `Timeout` from `async_save` in process mode, and the other didn't. From then on each save
joined one rank's step n + 1 with the other's step n, and was confirmed.

## Cause

A missed save was noted in the trainer's process, and looked for in torch's saving process, which had a list of its own.

## Fix

Each save takes an entry in a ledger when it is called, and the entry travels with the staged state. It lists the calls
since the last agreement that the trainer knows of, and the saving process leaves out those that it has agreed on since.
See [Seeing a save begin](../seeing-a-save-begin.md).

## Test

`test_torchs_saving_process_knows_the_order_the_shards_and_the_missed_saves`, in
`python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

A trainer that saves only in process mode keeps one id for each save that it has made, and sends them along.
