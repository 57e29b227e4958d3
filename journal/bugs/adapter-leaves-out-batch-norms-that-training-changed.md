# An adapter left out buffers that training had changed

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

A ResNet's worker was off by 0.227 after 20 steps of a LoRA.

## Cause

Only `requires_grad` was looked at, and a batch norm's statistics move without it.

## Fix

A norm that tracks statistics in training mode counts as trained. For any other change, each publish compares about 1,000 evenly spaced elements of every tensor that the adapter leaves out with those at the start.

| Option | Verdict |
|---|---|
| torch's version counters | They miss writes through `.data`, and move when offloading copies the same values back. |
| A sum of the whole base | Exact, but each publish of a small adapter would read the whole model. |
| A sample | Chosen. It has all of a small buffer, and sees any dense update. |

It can miss an edit of a few elements of a large tensor, and leaves [what came before the `Publisher`](new-publisher-forgets-that-the-base-changed.md) to the worker. It skips the weights that the adapter would be merged into, since merging for generation rounds those.

## Test

`test_a_batch_norm_that_training_moves_is_refused` and `test_a_base_weight_may_move_or_be_merged_into_but_not_change`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

One small copy to the host for each base tensor, in each publish of an adapter. It has not been timed on a GPU.
