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

## What an independent check added

These still gave other logits, by 0.08 to 1.2, and no error. Each has a test in the same file.

| Input | Cause | Rule |
|---|---|---|
| `lora_alpha` edited in the config after the layers were made, which is how one might obey the new error | A layer's scale was compared with the layer's own alpha. | A layer's alpha and scale must be ones that its config gives. |
| The adapter deleted and added again with another alpha, under one `Publisher` | The config was read once. | Each publish compares the configs with those that were read. |
| `alpha_pattern` with overlapping keys | The first match counts, but we sorted the keys, in exports too, and compared dicts. | Patterns keep their order, and it is compared. |
| A norm that was unfrozen by hand, with `names="checkpoint"` | The adapter's checkpoint leaves it out. | A base parameter that requires a gradient must be saved with the adapter. Each publish looks for one that has been unfrozen since. |

The first fix had also refused every AdaLoRA, whose scale is its alpha alone. `rank_pattern` is no longer compared: shapes show it, and AdaLoRA rewrites it as it trains.

Matching each layer to its own entry of `alpha_pattern` would be exact, but needs the layer's path as PEFT saw it, before any wrapper. So an edit that only moves a value from one entry
to another passes. So does an edit of another kind of adapter's config.
