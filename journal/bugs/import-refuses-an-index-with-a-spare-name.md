# `import` refused an index with a spare name

Published checkpoints often keep a dropped head in their index. transformers uses the index only as a list of files, and
loads them. `import` refused.

**Fix.** The rule for folders was already "what transformers takes", and this was its one exception. It is now a warning.
The refusal had also caught a shard that was replaced by another model's. That now imports without the tensor, and a
strict reader refuses the version by the tensor's name.

**Test.** `an_index_may_list_a_tensor_that_no_shard_has` in `crates/cli/tests/safetensors.rs`.
