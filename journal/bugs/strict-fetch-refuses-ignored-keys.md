# A strict fetch refused checkpoints that transformers loads

**Found by** a script written to try the product as a user would (by a model).

**How it showed.** An imported Qwen3-Next checkpoint has a draft head, which its class ignores. A fetch into the model that was loaded from it raised `KeyMismatch`.
A model that `device_map` had offloaded was refused with a message about the meta device alone.

**Fix.** The class's own patterns decide which spare and missing tensors don't count, as do transformers' two rules for old buffers. A base model's prefix is added or dropped if that pairs
more tensors, as for GPT-2. The offloaded model is still refused, and told why: accelerate keeps those values in files of its own, which may be the original checkpoint's.

**Test.** `python/tests/torch_sync/test_released_checkpoints.py`, which loads each checkpoint with transformers too.
