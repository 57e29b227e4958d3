# An engine judges a version by its own config

## The problem

vLLM's loaders [crop a wide tensor](bugs/dummy-replica-crops-a-wider-version.md) and [drop a bias](bugs/vllm-drops-a-versions-biases.md). Neither engine noticed
[another `rope_theta`](bugs/engine-serves-a-version-with-another-config.md). Each time the replica was ready, and named a version that it didn't compute.

## Shapes without a checkpoint

| Option | Verdict |
|---|---|
| Trust the first version | The bug. |
| Compare only the configs | A version from a dict or a `ModuleSource` has none. |
| A model on the meta device, from the engine's config, in the form that transformers saves | Chosen. It also finds narrow experts and missing parts of fused layers, and every rank comes to the same verdict. |
| Watch what the loaders read | Chosen for the tensors that this model doesn't name, as when transformers lacks the family. It finds a crop and a dropped bias, but nothing in experts, or where a loader takes a tensor whole. |

Refusing every tensor that no rank reads, as we do for SGLang, was dropped for vLLM. It skips towers, poolers and draft layers on purpose, and without a checkpoint nothing tells those from a mistake.

## Settings

| Question | Choice | Why not the other way |
|---|---|---|
| Which are compared? | All but a list of labels and settings of training | A list of those that matter would miss each new family's own. |
| With what? | The `config.json` that the engine started from, or else its live value | Engines edit their config, and an operator may override a setting on purpose, as for a longer context. The live config alone would refuse those. |
| How? | Both files go through the engine's own class of config | Releases of transformers name a setting otherwise, and leave out defaults. A version's own code never runs. |
| When? | For every version | Two versions can have one layout and different configs. |
| From where? | A read of its own, ahead of the update | As one more box of the rank's reader it would cost no round trip. But a config of another size would then need a new reader, and a whole version in place of a delta. |

A setting that only one side has [counts if the model's code looks for it](bugs/engine-serves-a-config-that-only-the-version-has.md). `max_position_embeddings` is free unless the rope computes with it, since operators and trainers both edit it.
Two families that compute alike, such as Llama and Mistral, are refused by their `model_type`.

## What we got wrong

The first comparison refused sound versions of seven families. We found that by giving it each family's own config, as a trainer would publish it, which is now a test.
Six with Mamba's layers have a limit of infinity, which transformers writes as an object and decodes only when it reads a file. For the seventh, vLLM's class of config has another default than transformers'.
So a value also passes if a trainer that had loaded the engine's file would publish it.
