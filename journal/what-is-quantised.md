# A checkpoint has scales only where loaders take them

## The problem

`quantize` took every matrix but a list of names. Testers found five kinds of export that loaded wrongly or not at all. A loader that doesn't expect a weight's scales takes the FP8 codes for the weight,
and one that expects FP8 rounds a plain weight. Neither raises.

We made a tiny model of each of transformers' families that generate text, published it with `fp8-block`, and opened the export. Of the 266 that the first sweep could build, 52 loaded with an error
above 0.05, where rounding gives 0.027, or didn't load. The rows of those models differ tenfold in size. With rows alike, a scale on the wrong rows hardly shows.

## Options

| Option | Verdict |
|---|---|
| More names in the list of exceptions | Each new family would be wrong until somebody noticed. |
| A table of layers for each family | Hundreds of rows, and it would refuse a model with its own code, which works today. |
| Conditions on the weight that any family can meet, checked by the sweep | Chosen. |

A preset now quantises a linear layer's matrix if it lies in a numbered block, is no router, is tied to nothing, fills its blocks, and is saved either as it is or as one expert.
The trace that gives a checkpoint's names already knows the last. A given config still decides about places and sizes, since DeepSeek's own checkpoint has a short last block.
An engine's config decides alone. A version without a model's config is no checkpoint, and keeps the old rule.

Beside embeddings, heads, routers and an MTP layer's `eh_proj`, a checkpoint leaves these plain. Layers that engines fuse stay plain together.

| Plain | With |
|---|---|
| Stacked experts whose inputs aren't their last axis, as those of gpt-oss and Llama 4 | Any `quantize` |
| Other stacked experts, as those of Qwen3-VL | All but a dict that lists its plain layers, as a checkpoint's `config.json` has |
| The model's head under any name, tied weights, and weights that loading cuts, joins or permutes | Any |
| All but the language model, such as a tower for images or sound | A preset, or a config that lists no plain layers |
| Layers outside the numbered blocks, such as poolers and projectors | A preset |
| Matrices with a short last block, as DeepSeek's 576 rows, or with fewer rows than a block | `"fp8-block"` |
| Experts that transformers joins as it loads | `"mxfp8"` |
| Layers whose name ends in `weight` | Four bits, unless the config lists its plain layers |

## What the sweep taught us

- **Short last blocks were a common fault,** which one tester had seen once by hand. transformers divides the rows evenly among the scales, so 192 rows become two blocks of 96.
- **Plain is not enough: it must be listed under every name.** compressed-tensors compares the list with the module's names, and vLLM with the checkpoint's. Step 3.7's `in_proj_weight` is no `weight` in
  its checkpoint, but loads as three linear layers, which got scales of uninitialised memory.
- **Some families fail whatever stays plain.** Our guess was that these are the ones whose loading splits a weight. That refused three that load well, and missed one. They are now a short table, which the sweep guards.
  With the method `fp8`, transformers also renames any tensor called `scale` and so loses it, which is a rule.
- **transformers 5.18 can't join experts that are in MXFP8,** so that preset leaves them plain. It is then of little use for a mixture, which needs a config instead.

## What it doesn't show

The sweep opens exports in transformers on CPUs, which dequantises. vLLM has started from a few families, and no GPU's path has run. Under a tenth of the families can't be shrunk by our table of settings, and are left out.
A dict or a generator with a `config.json` is judged by names and shapes alone, so a weight of it that loading cuts is still quantised.
