# Quantise before the comparison

## The problem

Most large fleets serve FP8. A trainer could only publish bf16, or quantise by itself. Under FSDP2 on 256 ranks a rank has 32 rows of a matrix, so every block of 128 × 128
straddles four ranks. A rank that quantises its shard alone gets another scale than its neighbours, and the version is wrong with no error.

## Options

| Option | A step's bytes | Verdict |
|---|---|---|
| Publish bf16, and let each engine quantise | 100% | Kept for servers that quantise online. Every replica repeats the work in its pause. |
| Gather each weight, and quantise it whole | 10 to 12% | The gather moves the whole model in every step. |
| Keep the first version's scales | Not measured here | It needs no collective after the first. But a weight that grows is clipped, and the bits depend on when the job began. |
| Exchange the blocks' maxima | 10 to 12% | Chosen. The bits depend on the weights alone, so a relaunch or another mesh gives the same ones. |

## How it works

- **Only straddled weights are exchanged.** The first plan was one all-reduce of all blocks. For MXFP8 that is an f32 for every 32 elements, or 125 GB for 1T parameters, though a cut by rows straddles none of its blocks.
  The ranks now agree once on which weights have a block that no one box covers. With blocks of 128 × 128 the exchange is at most 17 MB for 70B parameters.
- **Maxima travel as integers.** The bits of a non-negative f32 keep its order, and NaN is the largest. A floating-point maximum may drop a NaN, depending on the ranks' order.
- **A scale is published by whoever has its block's first element.** Replicas of that element publish the same bits, which the store compares as usual.
- **The ranks vote before the all-reduce.** Without that, a rank whose source is refused leaves the others in the collective. Worse, after a failure ranks may be one step apart, and the store levels them by skipping a publish.
  Their all-reduces would then stay paired one step off, and commit scales of two steps' weights. The vote carries the step. It is a second collective, which has not been timed on many ranks.
- **Like boxes are stacked,** up to 8M elements at once. A rank with a few rows of 100,000 experts' matrices would otherwise launch a million kernels. A box is padded only to its longest run in a block, so 32 rows don't become 128.
- **The result is two flat buffers on each device.** The rest of the publisher takes them for ordinary tensors, so it needs to know nothing of formats.

The kernels are eager torch. By count they move about 30 bytes for each element, where a fused kernel would move 5. For a billion elements on a device with 4 TB/s that is 8 ms against 1 ms, so there is no fused kernel.

## Which bits

References differ in the last place: torchao and compressed-tensors divide by the scale, while transformers and vLLM's block quantiser multiply by a reciprocal. We divide, by a tensor, since CUDA turns a division by a Python number into a multiplication.
Powers of two come from `frexp`, which is exact. torchao's `ceil(log2())` agrees for bf16 weights, and could differ for an f32 maximum just above a power of two.

`"mxfp8"` writes compressed-tensors' format. `quant_method: "mxfp8"` was the first choice, but transformers calls its scales `weight_scale_inv`, and vLLM's general loader `weight_scale`.

A scale for a whole tensor is refused. Whenever the one largest element changed, the whole tensor would be quantised anew.

## What a step costs

These are the kilobytes that a reader received for one Adam step of SmolLM2-135M. Each is the median of steps 7 to 12 of `bench/scripts/training_deltas.py --steps 12 --quantize fp8-block fp8-channel mxfp8`, with `--only model.layers` for the layers.

| Published | Learning rate | bf16 | `fp8-block` | `fp8-channel` | `mxfp8` |
|---|---|---|---|---|---|
| The layers | 1e-6 | 388 | 37 (10%) | 39 | 39 |
| The layers | 1e-5 | 2,182 | 256 (12%) | 269 | 263 |
| The whole model | 1e-6 | 570 | 220 (39%) | 222 | 221 |
| The whole model | 1e-5 | 3,189 | 1,266 (40%) | 1,276 | 1,271 |

The aim was under a quarter of the bytes in bf16, and the first measurement, of all of SmolLM2-135M, gave 39%. A fit over the steps suggested 97 kB of fixed overhead, which was a wrong guess:
the layers alone cost 37 kB of 388. The other 182 kB are the tied embedding, which no engine quantises, which is 21% of this model, and which changes more steadily than the layers.
So this model misses the aim. One whose embedding and head are 3%, as in Llama's 70B, would be at about 16%. That is worked out, not run.
