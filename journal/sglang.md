# Following with SGLang

## The problem

A fleet could have only vLLM replicas. SGLang has no load plan, its loaders don't say what they have loaded, and each rank is a scheduler of its own, with no core above it.

## How a version gets in

| Option | Result |
|---|---|
| A `custom_weight_loader` over `iter_weights` | It gave the right weights in an earlier trial, but each rank pulls the whole model during the pause. |
| `/plugin_weight_update` | Read, not built. Its handlers belong to a hardware platform, it runs only inside an open update, which waits for all requests to end, and it refuses data parallelism. Nothing can be staged through it. |
| SGLang's `RpcReqInput` | Read, not built. With pipeline parallelism the first stage blocks for the last one's verdict, which is safe only on an idle pipeline. A follower asks once a second. |
| A message of our own, through SGLang's plugin hooks | Chosen. |

A pipeline's stages get a message one after the other, so ranks can't vote in a collective as vLLM's do. Each rank posts a report in torch's rendezvous store, and the HTTP server is the coordinator.
It takes all ranks through four steps, and starts none until every rank has passed the one before: `plan` and `fetch` while they serve, then `clear` and `load` in a pause. One rule thus serves tensor, pipeline and data parallelism.
The buffers, the thread that pulls ahead, the errands and the checks on shapes and ties are shared with vLLM, in `reshard/_engines`.

SGLang has no option for middleware, so `RESHARD_SGLANG=1` turns the plugin on. Without it, installing reshard changes no server.

## Finding the boxes, and refusing a version

The [rehearsal](rehearsed-loads.md) gives each rank's boxes. It also has to stand in for the checks that SGLang lacks: its loaders skip an unknown name, cut a tensor that is too large, and never miss one.

- The rehearsal counts the bytes that each parameter gets. A version must fill as many as the engine's checkpoint does, whose headers are rehearsed too. After a dummy start with no files it must fill all, since all are random.
- Each rank reports the tensors whose last element it doesn't read. One that is in every report is too large or unknown. That takes a bit for each tensor, where comparing boxes would take a list for each tensor and rank.
- Building transformers' model on the meta device, to learn the shapes, was dropped unbuilt. It would work only for models that transformers has.

DeepSeek's loaders copy in a pool of threads, and a dispatch mode sees only its own thread. SGLang loads a tensor at once if it is marked as a streamer's lent buffer, so all of ours have that mark.

## What it costs

`bench/scripts/fleet_sync.py --only SGLang` with SmolLM2-135M: a step that changes 2% pulls 3.6 MB, where a join and SGLang's own reload each read 269 MB. It was [timed later](timing-the-fleet.md).

The pause still runs SGLang's loaders over every tensor, so it can't be much shorter than a reload from a checkpoint in memory.
Replaying the rehearsal's plain copies would leave only the copying. That wasn't built, since it would skip whatever a loader does in Python beside its copy, and so could serve wrong weights in silence.

## Wrong guesses

- `SGLANG_USE_CPU_ENGINE=1` looked like the way to run on CPUs, but it needs compiled kernels. Without it, `--device cpu` runs the loaders that GPUs use.
- Two ranks failed to start, because torch's wheel has NCCL and SGLang takes that for a GPU. `SGLANG_NCCL_SO_PATH=none` ends that.
- The tests' usual model has one KV head, and the second rank refused every version of it. SGLang pads the config's heads on CPUs, and only its CPU engine's loaders pad the tensors to match.
- Counting each copy's bytes let a matrix of 384 rows into a place for 512, after a dummy start. The loader had joined it with zeros first. The rehearsal now follows each result's share of padding.
