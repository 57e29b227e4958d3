# An export to `model.safetensors` left shards that vLLM preferred

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `export MODEL folder/model.safetensors` succeeded in a folder with an index and shards. transformers then loaded the new file, and
vLLM's loader the old shards.

**Cause.** One file was refused only if an index named it as a shard.

**Fix.** That name is also refused beside a `model.safetensors.index.json` that names other files.

**Test.** `one_file_replaces_no_index_no_shard_and_nothing_but_weights` in `crates/cli/tests/export_targets.rs`.

**Cost.** None.
