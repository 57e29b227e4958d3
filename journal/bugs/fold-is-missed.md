# Some folds leave the old base's name in an adapter's export

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

After [a fold](folded-adapters-export-is-another-model.md), `AutoPeftModel` loaded the export onto the old base with no warning, in three cases:

| Case | Its logits were off by | State |
|---|---|---|
| The `Publisher` was made while the adapter was merged. | 0.6 to 0.7 | Fixed |
| The version was published with the adapter merged. | 0.6 to 0.7 | Open |
| The fold changed the weights by 0.5%. | 0.07 | Open |

## Cause

A merged adapter hides the adapted weights. In the first case the `Publisher` kept its first samples for good, though they had none of those weights. In the third, the change is within what merging and unmerging may round.

## Fix

The first samples are now those that it first takes with the adapter unmerged.

**Still open:** a fold that the `Publisher` hasn't yet seen unmerged, or that came before it first saw the adapter unmerged, and a small one. These options were weighed, and neither was built.

| Option | Verdict |
|---|---|
| Name no base while the adapter is merged | Sound exports of trainers that never fold would stop loading. |
| Take any change for a fold | So would those of a trainer that merges and unmerges in bf16. |

## Test

`test_a_publisher_that_was_made_with_the_adapter_merged_notes_a_later_fold` in `python/tests/torch_sync/test_base_models.py`. `test_a_fold_is_noted_though_it_is_hidden_or_small` there is the expected failure.

## Cost

None.
