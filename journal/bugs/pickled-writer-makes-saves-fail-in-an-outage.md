# After a plain pickle, a save gave up on an outage after 30 s

## Found by

An independent tester of the clients' and connectors' fixes (a model).

## How it showed

A trainer pickled a `CheckpointReader` for an evaluator. When the nodes were later paused for 40 s, `dcp.save` raised `Timeout` after 30 s, though a save has 600 s.

## Cause

[Such a store asks who has the model](save-in-a-child-process-counts-as-another-trainer.md) in each save, and that question had the default of any question to the catalog. So had the first save of a trainer that has looked for a checkpoint.

## Fix

A save that needs the answer waits for it as long as for its opening.

Going on with the store's own launch was the other option. If a copy had saved since, the trainer would then be refused as replaced.

## Test

`test_a_save_that_must_ask_who_has_the_model_outwaits_a_question` in `python/tests/torch_sync/test_replaced.py`.

## Cost

None.
