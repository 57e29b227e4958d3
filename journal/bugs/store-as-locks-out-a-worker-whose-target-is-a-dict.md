# `store_as` locks out a worker whose target is a dict

## Open

A tester (a model) found it while testing [the fix that spares tensors in f32](store-as-rounds-the-routers-bias.md). Release 0.7 didn't have it.

With `store_as=torch.bfloat16`, a wholly bf16 worker whose target is a dict, or a function that gives one, is refused for DeepSeek-V3, DeepSeek-V4 and ERNIE-4.5-MoE. With f16 it is also refused for T5 and AFMoE.
The error advises `store_as`, which is given already. By reading, `reshard.jax.Subscriber` and a worker of release 0.7 are refused too.

A `Subscriber` casts the tensors that `store_as` has spared. `rounded_in` asks the target's module which those are, and a dict has none.
A true fix needs the version to name the spared tensors. It wasn't tried, for lack of time. Until then, give such a reader `cast=True`.

`test_a_dict_in_bf16_takes_what_a_plain_dtype_has_spared` in `python/tests/torch_sync/test_same_model.py` is expected to fail.
