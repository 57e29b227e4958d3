# Checkpoint names, merged LoRA, generators and Megatron

transformers 5 fuses a layer's experts in memory and splits them in its files. So a mixture-of-experts trainer could not meet
its own checkpoint, nor vLLM, which knows only the files' names.

## Finding the conversion

| Option | Why not |
|---|---|
| A table of families | It is out of date with each release of transformers, which has about 100 converters. |
| `revert_weight_conversion` on live tensors | On DTensors it gathers every expert onto every rank. Its results are copies, so it can't fill a target. |
| Read the converters, and interpret each class of operation | Families bring operations of their own, and the naming rules would be written twice. |
| Run it on tensors of element numbers | 8 bytes for each element of the whole model, on each rank. |
| Run it on meta tensors and read the strides | `contiguous`, `cat` and a `reshape` after a transpose all lose the origin. |
| **Run it on stand-ins that remember where their elements came from** | Chosen. |

A stand-in keeps one sequence of offsets for each axis, which is a `range` unless the axis was shuffled. Eighteen of torch's
operations cover the tables. Any other means that values are computed, and is refused by name. A rank's boxes then follow from
clipping each axis by itself.

Of the 654 model types in transformers 5.27.1, 602 could be built on the meta device from their default configs. With their
first four layers, 598 gave the names and element counts of transformers' own conversion, 84 of them through converters. The four
Inkling2 types are refused: they pad the vocabulary with zeros when they save. Values are checked for three families, and
by 1,500 random chains of operations on random grids. The plan for Qwen3-235B's shapes, 36,945 names, takes 2.9 CPU-seconds, once.

The new names are applied to a scan's entries, and not to the state dict. So each call still looks at the model's few fused
tensors, and an accelerator tensor still has one pinned buffer and one copy.

A trap: transformers takes the class that FSDP2 makes for custom code, and then converts nothing, without a word. It is
asked about a shallow copy of the module tree that has the original classes and no wrappers.

A version that has only some of a fused tensor's experts is refused even without `strict`. Filling the rest from a host
buffer would have overwritten them with whatever was there.

## Merging a LoRA

Merging into the live weights and out again rounds twice, and changes them. Our own `W + BA` would have to know DoRA, biases,
embeddings and experts. So PEFT's `merge` runs on a copy of one layer. A linear layer's copy is just the rank's box, with the factors
cut to match. Other layers are copied whole, with zeros where other ranks have the values.

FSDP2 cuts `lora_A` along its rank axis, so no rank can merge alone. This is the one collective in any publish. With a
`full_tensor()` for each of 96 factors a sync took 0.375 s, and with one sum for all of them 0.227 s, at load averages of 30 and
54. Copying each module's dictionaries of hooks was then most of the Python time, and they are now shared.

The first version untied the config whenever both of two tied names were published. T5 1.1 has exactly that, and reads
`tie_word_embeddings` to decide whether to scale its output. Now only an adapter on a tied tensor unties it.

## Generators

A generator may reuse one buffer, so each tensor is copied before the next is asked for, and addresses say nothing about ties.
Frameworks yield gathered tensors on every rank. If each rank kept them, each would hold the whole model on its host. If one rank
did, shards that were passed off as whole would be stored without complaint. Two ranks keep each, and the store compares them.
The ranks exchange only a hash of their lists, since the lists themselves would be 500 MB on each of 256 ranks.

## Uneven strided shards

A wrong guess: that FSDP2 over tensor parallelism failed on 50,257 rows. It worked. `distribute_tensor` failed, since it takes
the same placements literally, and torch's own `full_tensor()` aborts on its result. Only the local shapes tell the two apart.
Over 300 lengths on 15 meshes, the two cuts differed in 438 cases. In 396, every rank whose rows differ also has another
shape, and those are now read. In the other 42 some rank can't tell, so the ranks that can still refuse.

## Megatron

Its `sharded_state_dict` already says where each shard lies, under keys that are the same for all kinds of layer. It is traced
once with the same stand-ins, because grouped experts answer with copies. What is left is a table of 15 names, and dealing the
rows of QKV and of the gated MLP out. All data-parallel replicas publish, so a parameter gather that hasn't finished is an error.

The test doesn't trust that table: Megatron's own forward pass runs on CPUs, experts included, and transformers must give
its logits.

## Cost

The aim was 1.2 times `reshard.torch` on the same tensors. `bench/scripts/adapters.py` gave these ratios, each a run of its own on a
machine with a load average of 30 to 135:

| Source | Ratios |
|---|---|
| Checkpoint names | 1.14, 1.22, 1.17 |
| A generator, which is one more copy on CPUs | 1.16, 1.32, 1.19 |
| Megatron | 1.08, 1.10 |
| `merge_lora`, against weights that were merged beforehand | 7.4 with a gather for each factor, 3.3 with one for all, 1.6 with shared hooks |

On a quiet machine the ratios are 1.16, 1.21, 1.11 and 2.5. So load had flattered `merge_lora`: it slows the baseline's round trips more than the merge's Python.

Its baseline does none of the gathering or merging, and takes 49 ms, so the aim leaves 10 ms for both. They take 73. In CPU time, a rank's `publish` took 62 ms against 18, and
a profile gave PEFT's own `merge` only a tenth of that excess. The rest is Python for each of the 48 layers: finding them, working out the factors' cuts, and making the twin that PEFT merges.
Copying the model's tree only when it is rebound, sharing the modules that have no parameters, and caching key prefixes took the sync from 0.131 s to 0.122, in one run each.
Keeping the twins between publishes would save more, but each of PEFT's switches (the active adapters, scaling, `disable_adapters`) would then have to be watched, and one that
was missed would publish wrong weights. The cost is for each layer and not for each byte, so it was left.
