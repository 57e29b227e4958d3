# An adapter was fetched into a model that scales it otherwise

**Found by** a script written to try the product as a user would (by a model).

**How it showed.** The trainer's LoRA had `lora_alpha=32` and the worker's 16. The fetch returned, and the logits differed. So did they with `use_rslora`, with PiSSA on one
side, with `names="module"`, and on a worker that had merged its adapter.

**Cause.** Only tensors were compared. An adapter's config scales it, and some initialisations subtract it from the base weights.

**Fix.** `_adapters.py` compares the version's config with the target's, and refuses. It lists the settings that may differ, so one that a later PEFT adds is compared.
Initialisations go the same way: an unknown one counts as changing the base. Merged and rescaled layers are refused as the call writes or publishes.

| Option | Verdict |
|---|---|
| Give the worker the version's scale | It would change a config that the caller chose, and can't undo PiSSA. |
| Read the config through a hold | A log entry and a round trip for each rank in each fetch. |
| Compare once for each layout | `lora_alpha` of 256 and 512 give files of one length, and so one layout. |
| **Stage the file as one more shard** | Chosen. The first `stage` opens the reader again, so it needs the target awake. |
| Put a hash of the base weights in each version | It would catch a wrong base model too, but reads the whole model, and refuses a base that was cast or quantised on purpose. |

**Test.** `python/tests/torch_sync/test_adapter_configs.py`.

**Cost.** A walk of the modules in each call, for models with adapters. It wasn't timed.
