# An FP8 export's stacked experts loaded without their scales

**Fixed.** An independent tester of real model families and engines (a model) found it.

## How it showed

`from_pretrained` gave the experts of gpt-oss, Llama 4 and Qwen3-VL-MoE a relative error in the thousands. Its only sign was a list of unexpected keys. A second tester found it too.

## Cause

Any tensor of three axes under `experts` was quantised, with its last axis taken for the inputs. These checkpoints keep their experts stacked, some with the outputs last, and transformers pairs scales only with a tensor named `weight`.

## Fix

In a version that has a model's config, a stack stays plain and is listed. So does a weight that loading cuts or permutes, which lost its scales in the same way. [The decision](../what-is-quantised.md) has the whole rule.

## Test

`test_each_familys_export_loads_or_its_publish_is_refused` and `test_a_given_config_spares_stacks_heads_and_weights_that_loading_cuts`, in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

Most bytes of those families stay in bf16. An engine that serves FP8 stacks still gets them from a trainer that drives it, from a version without a config, or [by its checkpoint's config](fp8-fleet-of-stacked-experts-takes-no-version.md).
