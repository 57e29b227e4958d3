# Testing the fixes of 0.8

The testers were models that hadn't written the code. Three tested 284d226a while the known bugs were being fixed, and others then tried to break the fixes.
[The index of bugs](bugs/README.md) says how each find ended.

## Before the fixes

### The core

| What ran | Result |
|---|---|
| 21 records of 67 minutes in all: 201,061 calls, 9,495 commits, 51,895 reads checked byte for byte, 769 censuses of the disks, and 428 faults of 80 kinds | No version was lost within the promises, and no byte was wrong. Both alarms were false. Two more runs were spoiled by the tester, and aren't counted. |
| 48 ranks, about 2,000 extents and 284 versions, through a wipe, a drain, three copies and a new leader (one run) | Every listed version read exactly, and the longest chain had 59 deltas. |
| Four processes on one shared memory: 1,028 reads, with pauses and 13 kills | Exact |

Aimed scripts found six bugs:

- [A plain cluster acted on a flipped bit](bugs/plain-cluster-acts-on-a-flipped-bit.md). Of about 500 flips at random places, none did visible harm.
- [A model with a mask couldn't publish after a lost version](bugs/masked-model-cannot-publish-after-a-lost-version.md), and [an infinity in flight outlived a revert](bugs/infinity-in-flight-outlives-a-revert.md).
- [A suspended host's poll applied a removed version](bugs/suspended-hosts-poll-applies-a-removed-version.md).
- [A dead store's heartbeat undid `remove-node`](bugs/dead-stores-heartbeat-undoes-remove-node.md), and [a dead node's renewal ended its successor's hold](bugs/dead-nodes-renewal-ends-its-successors-hold.md), on 8 of 22 hosts.

### Clients and connectors

| What ran | Result |
|---|---|
| Infinities against an oracle: 756 versions, 124 refusals and 614 fetches | All were exact, and no diverged step committed. One infinity was refused though every version had been removed. |
| JAX on five processes: 70 pauses, and 1,870 calls by each of three workers | Each call ended alike in all three, and all 1,442 trees were exact. |
| Five processes that fill one shared memory: 116 versions, 484 reads and 371 pauses | Exact |
| Two vLLM servers: 116 loads, 371 answers, 33,600 tokens and 28 faults | Every checked token was within 1e-5 of its version's. Under `keep` only first spans were checked. |
| Checkpoints: 129 cases of values, 194 of random meshes, and 12 of uneven FSDP2 over tensor parallelism | As torch's files or better, but that over 8 dimensions are refused. Both were wrong for strided shards. |
| 60 replaced groups of writers, and 6 exits during an asynchronous save | All groups were refused, and all saves ended. |

13 scripts showed 12 bugs, and none lost a version that the stores held. All but [one](bugs/late-ranks-claim-lets-a-fresh-start-save-over-the-successor.md) took no fault:

- A checkpoint [dropped its planner's data](bugs/checkpoint-drops-a-planners-own-data.md), [mixed items](bugs/checkpoint-mixes-items-of-a-planner-that-reuses-a-buffer.md), [named a later save's version](bugs/cached-plan-gives-a-save-a-later-saves-version.md), or [loaded scrambled](bugs/checkpoint-loads-scrambled-into-packed-tensor-parallel-weights.md).
- An export overwrote a user's own adapter, [named a base that is another model](bugs/adapters-export-names-a-base-that-is-another-model.md), or had a tied config beside another head.
- A `Subscriber` missed [a base's config](bugs/subscriber-takes-an-adapter-on-a-base-with-another-config.md), and [the order and switch of adapters](bugs/subscriber-misses-the-order-and-switch-of-adapters.md).
- [A rollback kept a later frozen part](bugs/rollback-keeps-a-later-versions-frozen-part.md), and [`version` was stale](bugs/version-is-stale-for-tensors-shared-after-a-fetch.md).

### The operator's tools

Six random runs of the recipes' commands, on five nodes under a trainer, had 266 rounds and about 5,000 versions, with no alarm. They drew 80 drains, 25 lost disks, 19 moves, 70 backups or restores of one node, 29 restores of every node,
18 forces, 11 kills of all nodes, and 14 losses of two or three disks with an archive. Some draws were skipped because of a concurrent fault. After each round a store was stopped, and every listed version read exactly.

Aimed scripts found six bugs:

- The recipe for a lost majority [removed sound versions](bugs/force-recipe-removes-versions-of-stores-that-are-starting.md), and [discarded an acknowledged commit](bugs/force-recipe-discards-an-acknowledged-commit-before-its-stores-start.md).
- A rollback was undone by [the archive](bugs/restored-rollback-does-not-supersede-the-archive.md), or by [a dead trainer's publish](bugs/dead-trainers-publish-replaces-a-rollback.md).
- [An import left out files that it couldn't read](bugs/import-saves-a-version-without-the-files-that-it-cannot-read.md), and an export replaced a user's own small files.

## After the fixes

### A record of engines

A trainer published a tiny Qwen3-MoE every 0.3 to 5 s to three nodes, while four clients asked for tokens. Followers, engines, ranks and nodes were paused or killed, and the newest version was removed.
Each span's log-probabilities were compared with transformers' in f32, for the version that the span named, with a limit of 0.15. Planted lies show what the check can see.

| Replica | Faults | Answers | Across a load | Versions | Wrong | Worst gap | Wrong labels caught | Mixed experts caught |
|---|---|---|---|---|---|---|---|---|
| vLLM, two servers that share experts, `recompute` | 23 | 469 | 96 | 80 | 0 | 0.041 | 144/144 | 144/144 |
| The same, `finish` | 19 | 220 | 0 | 81 | 0 | 0.031 | 61/61 | 61/61 |
| vLLM, one such server with two API processes and a dummy start | 22 | 237 | 64 | 88 | 0 | 0.031 | 91/91 | 90/91 |
| SGLang, `--dp-size=2` | 21 | 660 | 78 | 91 | 0 | 0.033 | 123/123 | 123/123 |
| SGLang, `--attn-dp-size=2 --tp-size=2` | 19 | 484 | 61 | 71 | 0 | 0.031 | 74/74 | 74/74 |

These ran on CPUs with the Python of ecce7b3e, and with stand-ins for shared experts and SGLang's data-parallel attention. Every replica reached the last version, and no answer was cut short.
A TRL `Fleet` passed with GRPO, LoRA, RLOO and a resume. SGLang with adapters loaded between versions gave 20 matching answers in each of two runs.

### Finds

Most of them were made by the fixes.

| Find | Did a fix cause it? |
|---|---|
| Eight loaders behind 20 Mbit/s made a healthy host's `load` and its partly dense sync time out at 20 s. Release 0.7 took 0.9 and 0.1 s. | Yes, [the room for parcels](room-for-parcels.md) |
| A publish after a moved pin stalled the model's changes for 1.5 s, with no fault. Release 0.7 took 0.01 s. | Yes, [the rule for late requests](late-requests.md) |
| [`after=` refused a trainer's own save, and a pickle vouched for an early load](bugs/save-after-the-trainers-own-save-is-refused.md). | Yes |
| A job rolled back the archive of a model that it had only restored and pinned. | Yes, [archiving unnamed models](bugs/job-deletes-pinned-versions-of-unnamed-models.md) |
| A backup's marks stopped the next upgrade of a cluster that had gone back to the earlier release. | Yes, [marking copies](bugs/copy-without-births-passes-for-the-original.md) |
| Replicas refused [a processor](bugs/replica-refuses-a-processor-that-a-trainer-saved-again.md) or [named chat templates](bugs/replica-refuses-named-chat-templates-that-a-trainer-saved-again.md) that a trainer had saved again. | Yes |
| [`store_as` locks out a worker whose target is a dict](bugs/store-as-locks-out-a-worker-whose-target-is-a-dict.md). | Yes |
| [Replicas of one version saw images differently](bugs/replicas-of-one-version-see-images-differently.md). | No, a fix missed it |
| [A first version passed a merged, yielded or sharded overflow](bugs/first-version-passes-a-merged-or-yielded-overflow.md). | No, a fix missed it |

A reading of the engines' changed tests found one that is looser. `stacks/sweep.py` retries any failed export with `--as-stored`, so it would hide an export that fails for a new reason.

### Timings

`reshard bench NAME` ran three times in turn for release 0.7 (3f404b18) and for 273033f0, on a quiet machine with 32 cores. Each figure is one run's median sync from version 2 on, with the worst in brackets. No byte was wrong.

| Workload | 3f404b18 | 273033f0 |
|---|---|---|
| `columns`, s | 1.62 (1.87), 1.73 (1.88), 1.69 (1.86) | 1.69 (1.84), 1.71 (1.88), 1.59 (1.75) |
| `halvard-delta`, s | 0.80 (0.96), 0.83 (0.97), 0.85 (1.00) | 0.80 (0.93), 0.78 (0.91), 0.92 (1.18) |
| `bulk`, s | 3.57 (7.39), 5.30 (7.78), 2.06 (7.22) | 4.96 (6.66), 5.02 (6.76), 4.65 (6.98) |
| `small-version`, ms | 10.2 (18.6), 9.9 (16.8), 9.3 (17.3) | 9.0 (19.8), 9.1 (20.0), 9.5 (19.8) |

The medians' ranges overlap for every workload, but those of `bulk` vary too much to compare. The worst sync of `small-version` was 1 to 3 ms longer in each run. Engines' pauses, plain clusters and the Python paths weren't timed.

## What the testers didn't run

- **The core:** power cuts, full file systems, and couriers with more than six stagers. The 21 records are of the code before the fixes.
- **Operating:** the recipes' ssh, systemd and Helm, and quotas.
- **Engines:** any GPU, a real tokenizer, MTP and n-gram drafts, SGLang's drafts, turns, beams and `--ep-size`, and verl with Megatron.
  After the fixes: `running=keep`, sleeps, shared experts with tensor or pipeline ranks, vLLM's adapters under load, asynchronous TRL and the guides' examples.

## Leads that the testers left

- A version that is archived unsaved goes without its pending pin, which arrives only if the store returns. That was seen twice.
- With kills, one pinned pair of bases was still unequal 26 s after training, and equal at 72 s.
- If a processor and its tokenizer have different chat templates, vLLM takes the tokenizer's for requests with tools, and a change of that one passes.
- A `Publisher` of `named_parameters()` published FSDP2's gathered copies, when a forward pass came between `backward` and the optimiser's step. That was seen before the fixes.
- By reading, JAX publishes only replica 0, and a source that yields has only two ranks compare each whole tensor. Replicas that differ could then commit.
- By reading, two stores of one machine count as two hosts after a reboot, until the second has registered its new boot id.
- A cold vLLM with 1,022 stop tokens gave no answer in 200 s. Nobody found out whether reshard has a part in that.
