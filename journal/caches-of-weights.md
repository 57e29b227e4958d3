# Caches that a model makes of its weights

## The problem

A replica must answer as a cold start of its version does. But a forward pass may keep what it has worked out from the weights, and the engines' own reloads leave most of that alone.
The connector had taken the reload for the truth: an attribute that changed, and that the reload didn't touch, was "harmless". So [SGLang's PaddleOCR-VL answered from old positions](bugs/sglang-keeps-old-position-embeddings-of-images.md).
Testers found more such caches by reading, in SGLang's hyper-connections, Hunyuan 3 and KDA kernels. Those are filled as the engine warms up, and its graphs then read them.

## The options

| Option | |
|---|---|
| A list of attributes for each family | Each release of an engine would add to it in silence. |
| Refuse any model that gains a tensor | Workspaces and rotary tables grow too, so ordinary models would be refused. |
| Follow every forward pass, to know what comes from weights | A mode of torch's costs Python's time for each operation, and turns compilation off. |
| Put *all* changed attributes back in each load | It would delete the lessons about harmless changes. But it would also undo a lazy compilation, a user's hook and whatever the engine sets after its start. |
| **Put back each object that has gained a tensor** | Chosen, for what is made while serving. It needn't know a cache from a workspace: either was made on demand, and can be again. |
| The same for what the warm-up has made | Graphs would read freed memory, and run none of the Python that makes it again. |
| Capture the graphs again | It is collective, and would be in each pause. |
| **Follow one eager pass for each size in the warm-up, and replay what takes only weights** | Chosen, for SGLang. It needs no walk, so it also finds KDA's cache, which lies in the attention back end. |

An object is put back whole, with those that lead to it, since PaddleOCR-VL keeps a table of counts beside its table of tensors, and fails if they disagree.
Left alone are parameters, hooks, views of weights or of the KV cache, integers, and objects that several modules reach, such as pools and communicators.

The followed pass is an extra one, whose result is dropped. Following SGLang's own would have saved it, but helpers that it compiles would then first be compiled within a capture.

## Learning once

A map that has failed isn't learned again until a restart. That goes for a failed check, a value that the loader decides by, replaced memory, and an attribute that the reload resets. The doubling wait between tries is gone.
A flag or a count that the reload leaves alone still costs one reload and one more learning, and not the map. `RESHARD_MAPS=0` turns maps off.

## The sweep

`python/tests/stacks/answers.py` starts an engine from a checkpoint and as a dummy, and has it answer before and after each load. Each answer must equal a cold start's of that version, bit for bit.
CI runs a dense model, a mixture, a vision model, a pooling model and a reward model in each engine. One wider run added a tiny model of each of transformers' generating families that the engine has a class for.
Those were asked only for text, on one rank, in bf16 and without compilation. SGLang took three versions, and vLLM two.

| Models | vLLM 0.36 | SGLang 1.0.1 |
|---|---|---|
| Exact answers, and a map throughout | 102 | 43 |
| Exact tensors and a map, where the engine can't compute on CPUs | | 16 |
| Exact answers, with no map after the second version | | 2 |
| Refused, with the tensor's name | | 6 |
| Wrong | 0 | 0 |
| The tiny model has no cold start here, or answers all versions alike | 50 | 50 |

- Apertus and Mllama have trained tensors of one element, which SGLang's loader reads into Python. They change in each version, so learning again would have gained nothing.
- The checkpoints that transformers saves of Llama 4's text model, PaddleOCR-VL and two Qwen3.5 families leave a matrix of SGLang's model unfilled, in a cold start too. Whether their makers' checkpoints do wasn't tried.
- GLM-OCR and Zaya are refused only after a dummy start without a checkpoint. SGLang crops a matrix of the tiny GLM-OCR, and transformers can't build Zaya from SGLang's config.

It found three faults, which are mended and were run again:

- On CPUs, vLLM packs the tied head of Gemma and Cohere at the first request, into a handle that is no tensor. So they lost their maps as soon as they served, which no sweep without requests had shown. That attribute now counts as a cache.
- SGLang's GLM-OCR has a table of positions that no checkpoint fills, so even its own was refused. Small tables now count as constants, unless transformers' model has them.
- After a dummy start, SGLang refused tensors that its loader skips, such as BERT's pooler. It now takes those that transformers' model has.

## Cost

A stand-in had 1,410 layers with 14 attributes each, as many as a model of 94 blocks. These are milliseconds of one thread, the best of seven, on a busy machine.

| | Before | After |
|---|---|---|
| Each pause: comparing attributes | 3.3 | 2.9, and 1.9 for caches |
| The same when a cache is dropped | A reload, and a new map | 2.9 and 7.0 |
| Each of the engine's own loads, and each learning | | 80 for noting the attributes |
| Each of SGLang's own loads, for [addresses](bugs/sglang-update-frees-a-tensor-that-graphs-read.md) | | Two walks of 77 |

So a first load is about 0.2 s longer in vLLM, and 0.5 s in SGLang. No weights are copied for any of it.

## Wrong guesses

- The record of attributes was first made after the map had counted the references to its tensors. Each map then took that record for a cache, and ended.
- It also kept the value of `kv_cache`, which would have kept a released cache alive.

## What isn't covered

- Nothing here has run on a GPU. The warm-up's replay has run on CPUs, around the same forward passes.
- What a Triton kernel derives in a warm-up, or what a model derives under `--enable-torch-compile`, isn't seen.
- vLLM's warm-up isn't followed, since its models are compiled whole. Its reload refreshes what its layers derive. By reading, its CPU attention doesn't for sinks in f16.
- A cache that is filled in place, or that is only a number, goes only if the engine's reload drops it.
