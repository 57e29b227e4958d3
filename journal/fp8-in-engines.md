# An FP8 export must be the same model in every loader

## The problem

[The presets](what-is-quantised.md) were checked against transformers alone. SGLang then loaded Qwen3-VL's export with a weight 2,363 times the trainer's, and raised nothing.
A loader doesn't look at a tensor to see whether it is quantised. It builds each layer from the family's code and the config's list, and copies whatever comes. That goes wrong in two ways:

- The code builds a layer plain whatever the list says. The codes become its weights, and the scales are dropped.
- The list lacks the engine's name for a plain layer, so the weight is rounded to FP8, beside scales that nobody has set.

## The sweep

`python/tests/stacks/sweep.py` loads a tiny model of each family twice in one process, from a plain export and from a preset's, with no server and no kernel. It compares each matrix with its codes times its scales.
A load takes about a third of a second. vLLM 0.36 and SGLang 1.0.1 can each build about 90 of the 167 families that one of them registers. The rest need a GPU, a processor's files or their makers' config.

| Families that loaded as another model, with no error | vLLM | SGLang |
|---|---|---|
| Before | 3 of 87: Gemma 3n, GLM-4V, MiniCPM3 | At least 11 of the first 69 |
| With towers plain, and the longer list | 5 of 91 | 9 of 90 |
| With the names and refusals that this showed | 0 of 92 | 6, [all from one loader](bugs/sglang-drops-llamas-block-scales.md) |

Those six are now written as `compressed-tensors`, or refused. We swept only them and their kin again, and each that has a preset loaded rightly in both engines.

## The rules

1. **A preset quantises only the language model.** A plain tower can be loaded by code that quantises towers, since the list says so, and by code that doesn't. A quantised one suits only the first.
   The language model is found from the configs of the model's parts, and not from names. This also ended the errors of six families that vLLM refused.
2. **The list has each plain layer in forms that survive renaming:** the name of the fused layer that it is part of, and the first word, or the tail from its block, that no quantised layer has.
   SGLang matches such a run of words anywhere, and `compressed-tensors` takes it as a pattern. With the method `fp8`, vLLM compares whole names, so one family has its prefix in a table.
3. **Where no choice suits all loaders, the preset is refused.** That is five families. A config from the caller still works.
4. **A connector trusts no list.** It sees what the loaders do with each tensor, and refuses codes that are read without their scales, and a plain weight that goes into FP8. This covers the families that the sweep can't build.

| Other option | Why not |
|---|---|
| An export for each engine | One version feeds a fleet of both. |
| Presets only for the families that the sweep has passed | It would refuse half of the families, and every model with its own code, most of which load well. |

## Wrong guesses

- **We took plain for always safe.** It isn't where vLLM builds a layer with no name, as in BLIP-2, or with one of its own making. Leaving Falcon-H1's mixers plain, for SGLang's sake, turned SGLang's error into a wrong model in vLLM. We took that back.
- **We expected the faults in rare families.** The worst is Llama in SGLang. A comparison with a cold start can't see it, since both drop the scales.
- Our first tests exported each family to one path, and SGLang loaded them all with the first one's cached config.

## What is left

Some exports fail to load with an error, which we leave: SGLang's back end for transformers takes no `compressed-tensors`, and its own code for OLMo, StableLM, Falcon-H1, LFM2-VL and Zaya takes no preset.
The sweep has one rank, and skips the processing after a load. A dict or a generator has no parts with configs, so [one with towers is refused](bugs/fp8-quantises-the-towers-of-a-dict.md).
