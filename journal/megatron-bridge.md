# Megatron's models, by recording Bridge's export

## The problem

`reshard.megatron` had a table of 15 names, and cut tensors as Megatron's sharded state dict said. It refused router biases, shared experts, MLA and linear attention, and so DeepSeek, GLM and Qwen3-Next.
It also [scrambled interleaved experts](bugs/megatron-scrambles-interleaved-experts.md), because the state dict doesn't say what a tensor's rows mean. Megatron-Bridge does know, for dozens of families, but it gathers every tensor on every rank.

## Options

| Option | Outcome |
|---|---|
| A longer table | Each family and each new setting would be ours to follow, and a miss is silent. |
| Bridge's `iter_local_hf_params` | It refuses QKV, the f32 router bias, interleaved experts and linear attention. |
| Run the export on element numbers | It follows any move, but takes 8 bytes for each gathered element: 7 GB for DeepSeek's embedding. Not built. |
| Record one layer and one expert, and reuse that for names of the same pattern | It is the quickest, and a guess. Bridge's hooks get the name, so one may single out any tensor. Not built. |
| **Run the export on stand-ins for every tensor, and share the arithmetic** | Chosen. |

## The design

The stand-ins are those that already follow [transformers' conversions](checkpoint-names.md). They have one table or range for each axis, so their cost doesn't grow with a tensor's area. They gained three things.

- **Moves are looked up.** A move depends only on its inputs' layouts relative to the first, so it is worked out once for all layers and experts. Tensors share a map because the same operations were applied to the same shapes, and never because their names look alike.
- **Uneven moves go by rows.** Linear attention joins groups of rows whose steps differ from head to head, which no sum over axes describes. Such a stand-in keeps its elements' order in another shape, and a move is done to its table of rows. The prototype needed a second recorder for this, which ran on element numbers.
- **A dispatch mode answers gathers.** Other ranks' shards are inputs with other numbers. The prototype patched `torch.distributed.all_gather`, which would have reached other threads, and would have let any other collective hang.
  The mode also sees a hook read another of the model's tensors, as for an index. That conversion counts as computed, since the index may change.

A task that computes ends Bridge's generator, so the export starts again after it. Computed tasks are run by Bridge itself at each publish, inside the same mode, into buffers that keep their addresses.
We didn't replay their recorded operations, since a hook may work on tensors that the recording never saw. So an engine's loader can use this recorder for its moves, but writes into real tensors and the replay of derived ones are still to be added.

**The check** is Bridge's real export, with its gathers and broadcasts, on random finite bits that differ for each shard. A new model's norms are all ones, and would hide any swap.
It takes one tensor for each combination of a name without its numbers, a mapping's class, a parameter's flags and a map, on any rank. That is 12 of a rank's 8,600 tasks for a Qwen3-MoE of 512 experts.
It is there for code that treats stand-ins and real tensors differently. A hook that did so for just one unsampled layer [passed](bugs/megatron-hook-for-one-layer-passes-the-check.md), so code that isn't Bridge's own now has all tensors checked, at the cost of one gathered export.

**Bridge can be wrong too.** It exports the same bytes whatever `rotary_interleaved` or `layernorm_zero_centered_gamma` is, and a release that doesn't know a setting ignores it. No comparison with Bridge shows that.
So the releases are pinned, the settings that change what the weights compute must equal those of the bridge's own provider, and so must any setting that isn't Megatron's. We first chose 15 by their names, which [missed many](bugs/megatron-settings-publish-another-model.md). The tests have a second judge, in Megatron's own logits.

**A publish** gives the `Publisher` the parameters and a plan, and not a view for each box. Views would keep offloaded memory alive, and making them anew is Python for each tensor. A test counts the lines that a publish runs, and finds the same number for four times as many experts.

## Numbers

These are single runs on a busy machine, with eight ranks and three nodes sharing three cores, and a debug build of the native module.

| What | Result | Goal |
|---|---|---|
| A publish's block for 1.5 GB, against Bridge's gathered export (`megatron_bridge.py block`) | 1.77 s against 9.45 s, or 0.19 | 0.2 |
| Opening 101,973 tensors (`megatron_bridge.py opening`) | 30 s, in which a rank used 9.7 CPU-seconds for the source and 1.6 for the `Publisher` | 10 s |
| A publish's block for those | 0.25 s | |
| Recording one rank's part of 8 layers at DeepSeek-V3's real sizes, of 32 ranks, with interleaved experts | 1.3 CPU-seconds | |
| The same for Qwen3-Next | 1.9 CPU-seconds | |

Later runs on a less busy machine, in turn, put that opening at 8.4 and 9.0 CPU-seconds with no change to the code, and at 7.6 and 8.5 with Python's collector off for the recording, which it now is.
So the goal is met in CPU time, mostly because the first figure had the machine's load in it. With eight ranks on four cores it took 16 to 21 s.

The opening follows the tensors of a rank's pipeline stage, at about 0.1 ms each, and not the rank's own share of them, since Bridge names every other rank's experts too.

Qwen3, Mistral, OLMoE, GLM-4.7-Flash, MiniMax-M2, ERNIE 4.5, EXAONE-MoE, HY-V3, Qwen2.5-VL and both Qwen3-VLs also equalled Bridge's export in one run, with no code for them. So did Qwen3-Next in the buffers of Megatron's DDP, which were freed and filled again between publishes. Qwen3.5, Nemotron-H and Gemma 3 can't be built on the stand-ins for Transformer Engine.

## What failed

- We expected the dispatcher to be most of the recording's cost, since Bridge makes five calls for each expert of each other rank. Answering `squeeze`, `unsqueeze` and `empty_like` by shorter paths took one rank's 51,000 tensors only from 6.2 to 5.6 CPU-seconds.
  The profile is then flat, and turning off Python's collector gains 0.3. To go much lower, the recording would have to skip other ranks' experts, which means patching Bridge.
- Having `squeeze` return the stand-in that `unsqueeze` was called on spares 50,000 objects, and gained nothing that two runs could show: 8.2 and 8.3 CPU-seconds against 7.6 and 8.5. It was dropped.
- Bridge leaves out the embedding's copy on an MTP layer's stage. A task with no result counts as computed, since a hook may have kept its tensor for later, so that copy made each publish call Bridge for nothing. Computed tasks that yield nothing are now dropped.
- The tests' environment first had PyPI's torch, and took 6 GB. With conda-forge's build for CPUs, and empty modules for Megatron's Triton kernels, it takes under 3.

## From the optimiser to two engines

`examples/fleet/mixture.py` takes Adam's steps on two ranks, in f32, and vLLM and SGLang follow in bf16 from a dummy start. The median gap to the trainer's log-probabilities was 0.004 to 0.015 in three steps, and 0.57 to 1.43 to its next weights.
The example's first run was refused at its second version, rightly: without Megatron's `finalize_model_grads`, the two ranks' copies of a head's norm had drifted apart.

## verl

verl's Megatron engine publishes the same source. Where the recording is refused, it falls back to the gathered export that it used before, which is what verl's own back ends send.
verl's colocated trainers replace any back end with their own. To publish from there would add a sync that none of the job's replicas reads, so we refuse at verl's check of its config, and name the setting.

CI runs `main_ppo` itself for three steps of GRPO, with FSDP2. With verl's one batch of warm-up every later sample is a step old, and 0.7 to 0.9 from the trainer's log-probabilities, which would hide a wrong weight.
So the test has no warm-up and `max_behind=0`, and every step must be within 0.1. verl names TransferQueue 0.1.12, and the newest that we could install is 0.1.11.
