# The PyTorch adapters

All timings here are from a busy 32-core machine (load average 120 to 350).

## Boxes of a DTensor

torch's `compute_local_shape_and_global_offset` returns one box, but a `_StridedShard` can mean several. So we cut each
axis ourselves, as lists of ranges, cached by shape, cut and coordinate.

`_StridedShard` has two meanings. Literally, it cuts the axis into groups and takes a piece of each. FSDP2 over tensor
parallelism uses it to say that the later mesh dimension cut first. The two agree on even cuts. Over lengths 1 to 64 and
mesh dimensions of 2 to 4, they give some rank different rows in 50 of 576 cases. We decode it as an order wherever torch
can, as `full_tensor()` does, and take it literally otherwise. A local tensor whose shape doesn't match is refused.

The property test builds its shards with `torch.chunk`, and compares both sides with `full_tensor()`. On torch 2.11
`full_tensor()` itself refuses the literal kind, so those cases are left out there.

## Noticing replaced storage

Offloading replaces or frees storage between steps, and a stale pointer would publish old weights without a sign. CPU
time for 2,000 DTensor parameters, best of 7:

| Per call | ms |
|---|---|
| `state_dict()`, which detaches every DTensor | 56.1 |
| `state_dict(keep_vars=True)` | 0.4 |
| That, and comparing every address, shape, stride, dtype and placement | 17.1 |
| Working out and checking all shards again | 103.6 |

We compare on every call, and work the shards out again only when something differs.

## Ties

Two names are tied if they are the same memory with the same cut. An empty shard has no address, so a rank that has one
can't tell. Guessing from the storage could tie two empty views of one flat buffer, and a false alias would serve wrong
weights. So a publisher says nothing of a tensor of which it holds no element, and the other ranks declare the alias.

## One version per replica

Rejected without measuring: rank 0 resolves the version and broadcasts it. The others would then wait for a new version
inside a collective, whose timeout is finite, and could not pull while the version is still being published.

Instead every rank stages by itself and then votes. If the numbers differ, those behind stage the newest, which the ranks
ahead are holding, and vote again. `stage` followed by `apply` votes once more, since the target may have changed between.

No vote can make a broken collective end the same way on all ranks. So after one, the subscriber refuses every call.

A wrong guess: that a dead rank wakes all the others. Survivors that stayed alive were only woken by the process group's
timeout, and that test took 184 s with a timeout of 180 s, although every rank kept the right version. Its survivors now
exit once they have reported, as real workers would.

## A publisher never reopens by itself

If one rank reopened after a failure or a changed shape, its next publish could pair with another rank's later one. A vote
on every publish would prevent that, but adds a barrier to the trainer. Every rank makes a new `Publisher` instead.

## Accelerators

The choice was between a small ring of pinned buffers and one buffer per tensor. With the ring, the host copy falls inside
the reader's pause. With whole buffers it moves into `stage`, for the price of pinned memory. We chose whole buffers,
packed into blocks because torch rounds pinned allocations up to powers of two. Neither was measured: no GPU was
available.

## The checkpoint back end

It reports each tensor as one chunk, so torch asks for one box per local tensor. The commit happens in `write_data`
rather than `finish`, because only the coordinator runs `finish` and a commit needs every rank. So the metadata that
`finish` receives can't be stored; the layout gives shapes and dtypes, and each rank stores the nesting of its own items.

## Against torch.distributed.checkpoint

32 writers, 2,000 tensors of 256 × 256, 32 column readers, run one after another:

| | Seconds | Load average at the end |
|---|---|---|
| `reshard.torch` | 0.75, 0.73, 0.83 | 194 |
| `dcp.save` + `dcp.load` in `/dev/shm` | 27.0 + 134.9 | 130 |
| `reshard.torch` again (median) | 0.38 | 125 |

That is over 200 times. Other work took CPU from both, so the ratio needs repeating on a quiet machine.

## What converting costs

`bench/scripts/adapters.py fsdp2|lora` synced a 330 MB Qwen3-MoE from 8 CPU ranks to one transformers model, with 2% of the trained weights changed. These are medians of 15 rounds in seconds, on 32 idle AMD EPYC cores, as with `--trust-disk`.

| Source | Sync | The same tensors, unconverted | The framework's own way |
|---|---|---|---|
| FSDP2, `names="checkpoint"` | 0.126 | 0.109 | 1.10, `full_tensor()` |
| FSDP2, a generator | 0.132 | 0.109 | 1.10 |
| FSDP2, `merge_lora` on attention | 0.122 | 0.049, merged beforehand | 1.48, `full_tensor()` and a merge |

## Deltas on real steps

The first run started from the bf16 checkpoint as loaded, and changed about 0.2% of elements at a learning rate of 1e-6.
Every fp32 weight then starts in the middle of its rounding interval, so we suspected a large undercount and added random
low bits. That triples the first step's share (0.22% to 0.69%), but by steps 11 to 20 the gap is smaller: 0.15% against
0.25%, and 1.49% against 1.77% at 1e-5. The docs give both.

Received bytes fit about 1.05 MB per version plus 1.7 bytes per changed element. The fixed part is 0.4% of the model, and
is most of the cost at 1e-6.

## vLLM

The wheel on PyPI is a CUDA build, but with `VLLM_TARGET_DEVICE=cpu` and two stubs its loaders, load plan and reload run.
A plain Llama plans every tensor as a direct copy, so the test adds one loader that does arithmetic and one that
interleaves, to reach the adapter's other two paths.
