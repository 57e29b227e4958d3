# Live weights: patching an engine where it computes

## The problem

A sync reached a rank's buffers by its changes, and then cost the whole model inside the engine. Following a Llama of 981 MB, a vLLM rank grew by 1,250 MB, and copied all of its
buffers in each pause. SGLang also spent 400 µs of the pause on each tensor. The target's hosts have no room for a second copy.

The roofline on CPUs is one pass over the tensors that changed, since at 2% nearly half of all cache lines have a change: about 0.14 CPU-s for each GB. The memory is that of the staged changes.

[vllm-staging](vllm-staging.md) rejected patching the live tensors, because a reload repacks them and nothing says how. So the question was how to learn that.

## How to learn where a tensor ends up

| Option | |
|---|---|
| vLLM's load plan | It gives the layout before post-processing, exists only in direct mode, and SGLang has none. |
| Load marked values, and search for them | It proves too little. A requantisation changed none of the codes for one set of weights, and 2.3% for another. Sums of the patched bytes passed while six derived tensors of a DeepSeek were stale. |
| Record the load, and run its moves on an address for each byte | The prototype, which was exact in 50 combinations. It needs four or eight times a layer's size in addresses, and replays a whole layer for one changed tensor. |
| **Record the load, and compose its moves as strided copies** | Chosen. The cost doesn't depend on a tensor's size, and moves vanish from the replay. |

A dispatch mode (`tape.py`) notes each operation that touches a byte of the version. `moves.py` turns those that only move elements into strided copies of bytes. For joins and picks it runs the operation on the
stand-ins that [trace Megatron's export](megatron-bridge.md), so what a move does to elements is written once. Those stand-ins have no memory, so they can't follow a write into a parameter, which is what the tape adds.
One compiled kernel, vLLM's packing of experts for CPUs, is probed with a label on each index of each axis.

`flow.py` then keeps each memory as a list of pieces of *values*, which are the version's tensors and the results of computations. Two strided views of one memory are compared as boxes of digits in the mixed radix of their strides.
What is left at the end is the map:

- A tensor whose needed bytes all survive in boxes has its *home* there, and a reader patches that. A second place for the same bytes is a copy from the home.
- Any other keeps its buffer. So does one that needs over 64 boxes of under 32 KiB, as a reversed row does. A shuffled one is [a single shard](shuffled-shards.md).
- Computations form chains, and a pause runs them all. A cast writes straight into the parameter.

Steps that share no memory are followed apart, and the result is cached under their renumbered form, so 39 layers of experts cost two analyses.

## When to record, and how to check

Recording the engine's cold start would cost no second load. But a dummy start loads nothing, and a version's names and dtypes often differ from the checkpoint's. So the map is learned in the first update:

1. The engine loads the version from buffers, as before, with all its refusals. Every tensor that the model can reach gets a digest of 64 bits.
2. It loads noise under the tape. All tensors of a dtype are views of one pool, which is as large as the largest whole tensor.
3. The version is written through the map, and the digests must be the same again.

Whatever the tape missed still holds something made of noise, so it differs. The check needs no copy of the model, and a failure only needs step 1 again. The other order, with the real values under the tape, would
check the map only on the values that it was recorded with.

A value that reaches Python is a guard. One that was the same for the noise and the version, such as "no NaN", is replayed in each pause. One that differed, such as the scale of a KV cache, makes its tensor *fixed*:
the load is recorded again with its real values, and any change to it is left to the engine. The rank then copies the version out of the homes into new buffers, so it needs no network in that pause.

The check sees only the model, so a load that [runs other code than the engine's](bugs/live-map-misses-a-cache-outside-the-model.md) gets no map.

Three things that the check can't see have rules of their own. A load that [drops a cache](bugs/live-map-keeps-what-other-code-wrote.md) gets no map, since only a forward pass would make that again. Nor does one that calls a collective on weights, since
ranks replay different tensors; vLLM's online FP8 does that under tensor parallelism. And EPLB and offloading put other weights at the same addresses, which a reader would "mend", so they never get one.

## When a rank has no map

In these cases a rank keeps buffers for everything, and runs the engine's own reload:

| Case | For how long |
|---|---|
| The engine has slept, or has run `reload_weights` or `reset_weights`, or a write has failed. | It learns a new map once two updates have none of these between them. An engine that sleeps in every step never does. |
| The engine has replaced the memory of a weight on this rank, or other code has called the model's `load_weights`. | Until a restart after the first, and for two updates after the second. |
| An attribute that the model can reach has changed, and not by [gaining a tensor](caches-of-weights.md). | If the engine's reload resets that attribute, until the engine restarts. Otherwise the rank learns again, and the new map ignores it. |
| The loader works on another thread or outside torch, or exchanges weights between ranks, as `--quantization fp8` does under tensor parallelism. The log says why. | Until a restart. |
| A value that the loader reads into Python has changed, such as the scale of a KV cache. NVFP4's global scales may change freely. | Until a restart. |
| EPLB, elastic expert parallelism or offloading moves weights as the engine serves, or tensors are streamed. | Always. |

## Figures

A compiled server had a cold start's checksums and answers after three updates (`--model tiny --compiled`). So had the mixture. The tests' servers are eager.

`bench/scripts/live_weights.py vllm`, with one rank and 2% changed in every tensor. These are single runs on a machine with a load of 70 to 90 on 32 cores, so trust the bytes more than the times.
The new code was built without link-time optimisation, and before the reader's sum and patch became one loop.

| | A Llama of 981 MB, 0.6 | Live | 30,306 tensors of 253 MB, 0.6 | Live |
|---|---|---|---|---|
| Extra memory, MB | 1,250 | **109** | 500 | 409 |
| Rise of the peak, MB | 1,982 | 1,957 | 744 | 734 |
| Pause, s | 0.13 | 0.17 | 0.49 | 0.74 (see below) |
| CPU-s for an update | 0.77 | 0.65 | 0.84 | 3.9 (see below) |
| First pause, s | 0.86 | 2.1 | 0.66 | 11 |
| CPU-s to join | 3.2 | 4.1 | 25 | 34 |

- **The memory goal of 5% and 100 MB is met for the Llama, and missed for the mixture.** There 0.6 already had 247 MB beside its buffers, and the 60,000 shards of the map take another 80.
- **The peak hasn't moved,** since the first version is staged whole and then put in buffers. A replica with no weights now [learns from two kinds of noise](cold-start.md), and takes its first version straight into place.
- **The first pause is longer,** by about 0.35 ms for each tensor, nearly all of it Python under the tape. Sharing the analysis between layers wasn't enough: the recording and the binding still see every tensor.
- **Experts on CPUs are transposed in blocks of 32 rows, and the reader sums those an element at a time.** A reader alone took 0.22 CPU-s for each GB of plain views. For transposed ones it took 1.1 in the 0.6 wheel, and 7 in the build above,
  which doesn't inline a copy of two bytes. That accounts for the mixture's pause and CPU time. A kernel that joins four columns into a word is the next step.

### On a quiet machine

Wheels of 0.6 and of 73f7f3ac ran in turn, three times each, on 32 AMD EPYC cores: `live_weights.py ENGINE --model 1g --rounds 4 --unchecked`. So no cold start was compared in these runs. Each cell has the range of the three.

| A Llama of 981 MB, 2% changed | vLLM, 0.6 | vLLM, live | SGLang, 0.6 | SGLang, live |
|---|---|---|---|---|
| Pause, ms | 51 to 58 | 29 to 32 | 138 to 143 | 32 to 34 |
| The worst pause, ms | 78 | 34 | 160 | 39 |
| Staging, ms | 201 to 203 | 115 to 123 | 201 to 215 | 112 to 117 |
| CPU-s for an update | 0.78 to 0.84 | 0.51 to 0.54 | 0.94 to 1.06 | 0.44 to 0.48 |
| Extra memory, MB | 1,094 to 1,392 | 267 to 273 | 1,058 to 1,082 | 240 to 248 |
| First pause, s | 0.22 to 0.30 | 3.4 to 3.5 | 0.14 to 0.20 | 3.5 to 3.7 |

**Both engines miss the memory goal of 149 MB here.** vLLM's 109 MB above was with five cores, so the rest may be the allocator's memory for each thread. That isn't traced. The first pause is 12 to 26 times as long, which is the largest cost of the design.

## In SGLang

Each rank learns by itself, since a pipeline's stages get their calls one after the other. A rank that fails keeps its buffers while the others patch. Blackwell's packed scales needed no code: they are computed, and so replayed.

`bench/scripts/live_weights.py sglang`, in single runs under a load of about 100. "Buffers" is 0.6's way of loading, with the same reader as the new one.

| | A Llama of 981 MB, buffers | Live | 30,306 tensors of 253 MB, live |
|---|---|---|---|
| Extra memory, MB | 1,108 | **226** | 259 |
| Pause, s | 0.30 | 0.17 | 0.10 |
| CPU-s for an update | 1.34 | 1.00 | 0.34 |
| First pause, s | 0.70 | 2.7 | 39 |

- **The write takes 4 CPU-µs for each changed tensor,** where the loaders took 400. SGLang's check for derived caches walked all modules twice in each pause, which was 26 ms of the mixture's 99. What it finds is fixed at the start, so it now runs only with a rehearsal.
- **The memory goal is missed.** In a test without a server, each update left about a tenth of the model in the allocator, most of which a trim gave back. To trim after each update would lower this figure and not the peak, so it isn't done. Small tensors cost about 8 kB each.
- **Joining with 30,000 tensors takes 89 CPU-s:** 41 in the rehearsal, which 0.6 has too, and 39 in the first pause. Each outlasts the 30 s for which ranks may be silent, so [they show their progress](bugs/long-first-load-counts-as-a-failure.md).

## What failed, and wrong guesses

- **Watching `tolist` and `numpy` by patching `torch.Tensor`** would have spared the second mode, which was a seventh of the first pause. A loader that had bound the method earlier passed it by, and kept a number made of noise in Python. A test caught that, and the mode stays.
- **Running the model's loader for tensors that vLLM has planned** took 11 of 18 s with 30,000 tensors. Recording the plan's copies instead, with Python's collector off, cut the first pause from 24 to 17 s.
  A shorter way to record plain copies, and cached overlaps of boxes, brought it to 11 s.
- **One block for all small buffers** was meant to let the allocator give them back. It gained 20 MB of 429, so they weren't the cause.
- **Learning again after each sleep** would give a colocated trainer three loads a step in the place of one. So a voided map is learned only by an update that follows another with no sleep between them.
- **The buffers' follower couldn't just be told to write later.** It closed what it had staged, and an update's cancelling could close the version that was ready. The one who takes a version now owns it.
- **The map deletes none of the old path.** That is still the first load, the reference of the check, and the fallback.

## Limits

A model whose tensors nearly all keep buffers, such as an f32 version in a bf16 engine, gains no memory on CPUs. Its buffers are then patched in the pause, and no longer while the engine serves.
Treating such a rank as a GPU's would undo that, and hasn't been tried.

On a GPU the map copies all tensors from host buffers, since no sum covers that memory. That has run only with CPUs in a GPU's place.
