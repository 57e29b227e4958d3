# Publishing in four bits

## The problem

Large mixtures are served in four bits and trained in bf16. `quantize` refused every such config, so a trainer had to gather and quantise by itself, or send bf16 for the engine to quantise in its pause.
A step that moves 2% of the weights by one unit changes only 0.05 to 0.1% of the packed bytes, so quantising before the comparison should leave a tenth of the delta or less.

## Which bits

The libraries disagree. In MXFP4, `compressed-tensors` equals torchao's mode `EVEN`. In NVFP4 they differ in 1.2% of the bytes, and in INT4 it differs from Megatron-Bridge in 31%, since one divides by 7.5 and the other by 7.
We follow `compressed-tensors`, whose format the engines and transformers read. That means rounding where it does: INT4 divides in the weight's own dtype, and NVFP4 takes a sixth of a block's maximum in that dtype and the rest in f32.
We don't call it, since it needs a whole matrix, and sorts values into codes by 15 masked assignments. A code of e2m1 is the least of three rounded lines, `round(2x)`, `round(x) + 2` and `round(x / 2) + 4`, which also sends ties to the even code.

## Words that several ranks share

FSDP's flat parameters end anywhere in a row, so two ranks can each have a part of one byte, or of INT4's word of eight codes.

| Option | Why not, or why |
|---|---|
| Refuse such cuts | FSDP1 could publish nothing. |
| Exchange the values of each cut block, and let one rank quantise it | One all-reduce. But eight ranks that cut rows of 11,008 at whole words would exchange 14 MB for each matrix of 4,096 rows in INT4, where its maxima take 1.4. |
| **Exchange maxima as FP8 does, and then the codes of the cut words alone** | Chosen. The second all-reduce runs only if some word is cut, and covers only the rows in which it is. A rank leaves the others' codes at zero, so the all-reduce that takes maxima serves here too. |

## NVFP4's second scale

`compressed-tensors` sets it to 2,688 over the tensor's largest magnitude. Whenever that one weight moves, 4% of the packed bytes and 7% of the scales change, against 0.1% otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| Its value | A power of two that leaves the largest weight at a quarter to a half of the limit. A new one then changes the blocks' exponents, and no code. A relaunched trainer mostly finds the same one. | Freezing the library's value, which stops fitting as soon as the largest weight grows by one unit |
| Who shares it | All matrices of a module. vLLM keeps the largest scale of the layers that it fuses, and only warns, so unequal scales would give wrong weights. e4m3's normal numbers span 15 octaves, so sharing costs next to nothing. | A table of the layers that engines fuse, which a new family would escape |
| How ranks agree | Each sends its scales with its maxima, and all take the largest. | Each keeps its own. An exchange can end on one rank and time out on another, and their halves of a matrix would then have different scales. |

## What transformers does with an export

I expected the rules of FP8 to carry over. A sweep of 293 families in MXFP4 showed otherwise: with a packed format, transformers joins or cuts only packed tensors. Seven families failed to open, and three more tried to cut packed words.
In NVFP4 it drops the second scale of the experts that it joins, which made them 8,258 times too large. Leaving experts plain is no way out, since it then loses them.

One rule covers all of these: an export is refused, unless it is asked for as stored, if loading would convert a tensor that is plain or in NVFP4. Refusing the publish instead would have kept NVFP4 mixtures from the engines that they are for.
A source that isn't a model of transformers tells only of its experts, by their names.

Six of Qwen4's families opened with a weight left random. I took that for the same fault, and was wrong: transformers misses the packed tensors of a layer whose own name ends in `weight`. Such layers stay plain.

## Measured

Four matrices of 4,096 × 4,096, with 2% of the elements moved by one unit:

| | Bytes that changed | A reader received, kB | Of bf16's | One store's files, kB |
|---|---|---|---|---|
| bf16 | 1,347,751 | 1,543 | | 2,101 |
| MXFP4 | 19,952 of codes, 283 of scales | 45 | 2.9% | 279 |
| NVFP4 | 30,940 and 5,517 | 73 | 4.7% | 377 |
| INT4 | 30,805 and 9,926 | 137 | 8.9% | 434 |

The goal was a tenth. On a disk this small model misses it, at 13 to 21%, because each delta's file has about 20 kB of header and parity, and a small rank has small extents. With extents of 32 MiB that works out at 4 to 10%.

## Experts in an engine

vLLM's `emulation` back end selects, loads and processes experts in all three formats, and torch stands in only for its products. With that a server followed a Qwen3-MoE in each format, answered as the export's values do, and after a return to its first weights answered exactly as at its cold start.
MXFP4 and INT4 needed no change. INT4's emulation turns the codes into bf16 as it loads, which the [map](live-weights.md) replays.

**NVFP4 lost its map for good as soon as a second scale moved.** vLLM asks whether the scales of the layers that it fuses are equal. With noise they weren't, and with the version they were, so the scales counted as values that the loader decides by, and were fixed.

| Option | |
|---|---|
| Learn a new map after each such change | It costs a whole read and three loads, for a step that changes a few numbers. |
| **Record again with one constant in all such tensors** | Chosen. The loader then decides as it does for any version whose scales agree, so a new scale is an ordinary replay. The constant isn't the version's value, so the check keeps its strength. A loader that reads the number itself needs a third recording. |

That third kind, such as a KV cache's scale, now gets the first option too. A value that changed in every version would then be learned in vain each time, so each map that serves no update doubles the wait for the next.
Under expert parallelism only one rank saw the change, and vLLM's ranks learned only all together. A loader that has had a map calls no collective on weights, so a rank now learns later maps alone.

## What is left

The arithmetic is plain torch, with about a dozen passes over each batch. No GPU has run it.
With their choice of kernel stubbed out, vLLM 0.36's loaders read the experts of Qwen2-MoE, Qwen3-MoE, Mixtral, DeepSeek-V3, GLM-4.5, MiniMax-M2 and OLMoE rightly in all three formats.
