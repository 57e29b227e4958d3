# `merge_lora` published a disabled adapter in a tied head

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A LoRA on a tied embedding was merged and then disabled. Before the next forward pass, a publish had the base's embedding and a head with the adapter, with no error. Layers from `layer_replication` kept each other's adapters.

**Cause.** Each layer was unmerged in a private copy. PEFT's own unmerge changes memory that other keys share.

**Fix.** Layers that have yet to unmerge go first, one at a time. Each result stands for all keys of that memory, also for the later layers (`Merge.values`, in `python/reshard/torch/_lora.py`).

**Test.** `test_a_disabled_adapter_is_taken_out_of_all_that_share_its_weight` in `python/tests/torch_sync/test_lora.py`.

**Cost.** Only while an adapter is merged and disabled: a copy of each shared weight on its device during the publish, and a collective for each sharded layer. If two more keys without a LoRA share that weight, a `Publisher` that stores them as one raises `InvalidArgument` then, and a new one works.
