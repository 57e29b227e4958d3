# A gpt-oss was published without its experts

## Found by

An independent tester (a model), with transformers 5.18.

## How it showed

A gpt-oss that was loaded from MXFP4 files with `dequantize=True` was published with `names="checkpoint"`. The publish succeeded, and the version
lacked the experts' weights.

## Cause

We run transformers' own `revert_weight_conversion`, and trusted its result. For this model the result lacks tensors, and `save_pretrained` loses them too.

## Fix

The stand-ins already know which inputs each output is made of. So a conversion is refused, for a source and for a target, if one of its inputs is in no
output, or if its outputs have fewer elements than its inputs. Keys that the model lists in `_keys_to_ignore_on_save` are taken out first.

With transformers 5.27, the same 598 model types convert as before. Publishing the lost tensors under the module's names was the other option. That would guess what the checkpoint calls them.

## Test

`test_what_has_no_checkpoint_names_is_refused`, in `python/tests/torch_sync/test_checkpoint_names.py`, with a conversion that gives two tensors
one name, and one that keeps half a tensor.

## Cost

One more pass over the names when a plan is made, and none in a sync.
