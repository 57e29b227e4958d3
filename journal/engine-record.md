# A record of real engines under faults

The earlier records read into arrays. None had asked whether a replica whose weights are [patched in place](live-weights.md) answers with the version that it names, while things die around it.
A tester (a model) that had written none of this code listed the guides' promises, recorded real vLLM 0.36 and SGLang 1.0.1 on CPUs, and checked each answer. The rig is not in the repository.

## The promises

| Promise | Rule for the record |
|---|---|
| A token is what its version makes, and no later request reuses an old prefix. | Its log-probability, and those of the four likeliest tokens, equal those of transformers in f32 with that version's weights. |
| `recompute` computes the KV cache again, and `keep` doesn't. | The reference does the same at each change of version, and the other choice must fail. |
| `finish` ends a request on its old weights. | An answer has one version. |
| Each token has a true label and step, also in a stream. | The spans cover the tokens, each chunk agrees with them, and each step is the trainer's. |
| A least step is met or refused. | No token has a lower one, even in a stream that a rollback has cut. |
| A cold start, or a request that needs a version, gets no other weights. | Each label is a published number. |
| A replica goes back only for a rollback, and `wait_applied` is true. | Its answers and confirmations come in the order in which the versions were wanted. |
| A ready replica has a version, and isn't far behind. | No answer after a passed probe lacks a version, or had missed over three versions 39 s before it. |
| Silent ranks or a silent follower make it unready. | No probe passes after 39 s of a pause. |
| An update fails no request. | Each failure is a documented refusal, or overlaps the engine's death. |
| Work resumes by itself. | Within 90 s of a fault's end, or 400 s of a restart, the replica is ready and answers with a version that was wanted since. |

## Method

All ran in a network namespace with only loopback, on four cores. The cluster had three voters with stores, and each replica had a node of its own.

- **Versions.** The model was a Llama or a Qwen3-MoE of two layers. A step drew 2% of each tensor anew, or 6% of half of them, or everything. Every weight followed from a seed, so the checker imported nothing of reshard.
  The trainer also reverted, removed its newest version, started again from an earlier step, and moved a pin both ways.
- **Load.** Three or four clients for each replica ignored its readiness. They shared three long prefixes, continued earlier answers, streamed half of their requests, and demanded a step in 30%.
- **Faults.** Engines, single ranks, cores, HTTP processes, followers, the replica's node, stores, the leader and all voters were killed or paused, for up to 42 s. A restarted follower drew a new `--running`.
  A write takes under a millisecond here, so a hook in the rank sent the signal as the write began, or set a kernel timer to stop or kill the rank inside it.
  Some runs added the engines' own pauses and reloads, clients that hang up, and a KV cache so small that requests were preempted.
- **Tolerance.** In bf16 the limit was 0.25 for one value and 0.08 for a span's root mean square. In f32 they were 0.002 and 0.001.

## The checker can fail

It caught all 22 kinds of lie, in two records in bf16 and with up to 20 tries of each. Among them were a prefix of 128 tokens from the step before, and a span that ends one token late.
Only the finest ever passed: one tensor of the step before, in 2 of 40 answers. So a few stale elements would show only in the runs in f32.

Three bugs were also planted in running engines. Skipping every fifth write spoiled 81 of 302 answers, keeping the prefix cache 386 of 506, and dropping the check of the least step 23.

## Counts

In all, 18,269 answers were compared under 966 faults. **None that named a version had other probabilities than that version's.** The largest error was 0.13 in bf16, and under 0.0001 in f32.
Of 51 signals for a writing rank, 49 came inside the write.

| Replicas | Faults | Answers | Outcome |
|---|---|---|---|
| vLLM and SGLang, each with one rank and with two, and each with a cold start | 117 | 2,269 | Passed |
| SGLang with two HTTP processes, whose follower is killed again and again, in two runs | 215 | 1,767 | The first two finds |
| The first of those again, after the fix | 95 | 791 | Passed |
| Pipelines of both, and one SGLang rank, in f32 with preemption | 46 | 1,894 | The rig's own hang |
| The two of SGLang again | 83 | 1,678 | Two aborted requests |
| vLLM with shared experts and two HTTP processes, in f32 | 47 | 344 | Passed |
| vLLM's pipeline, and data parallelism in both | 110 | 2,774 | The rig paused the wrong process |
| Two HTTP processes in both, which are killed and paused in mid-write | 60 | 2,086 | The third find |
| The same again, after the fix | 88 | 2,729 | Passed |
| As the first, with two HTTP processes and the engines' own calls, after all three fixes | 105 | 1,937 | Passed |

## Finds

| Find | Outcome |
|---|---|
| [Two HTTP processes mixed the steps of their updates.](bugs/two-http-processes-mix-their-updates.md) | Fixed |
| [A request that needed a version was answered by weights that were none.](bugs/needs-version-is-answered-from-discarded-weights.md) | Fixed |
| [A new HTTP process of SGLang waited for a warm-up that couldn't end.](bugs/new-sglang-process-waits-for-a-warm-up-that-cannot-end.md) | Fixed |
| The first fix for [a cache outside the model](bugs/live-map-misses-a-cache-outside-the-model.md) left 17 of 24 small loaders stale. | The rule was replaced, and all 24 are right. |
| A search of both engines' loaders found such a cache in SGLang's DeepSeek-OCR. That model wasn't run. | It gets no map. |

## False alarms

- **Three replicas never woke from a pause.** The hook had stopped its own rank halfway through the list of processes, and stopped the rest once it woke. It now stops itself last, and the same fault passed on all three layouts.
- **A replica stayed ready while its HTTP process was paused.** The rig had paused the launcher of two such processes. It now picks one that serves, and the rule of 39 s leaves that case out, since the other serves on.
- **SGLang aborted two requests as out of memory,** in a pipeline with a cache of 700 tokens. Its scheduler does that when a batch's last request doesn't fit. A control with no updates had no abort in 461 answers, so it isn't shown that loads have no part in it.
- **SGLang refused a tiny Qwen3.5** for lack of a tensor, as with release 0.6. That config leaves out `deepstack_visual_indexes`, so SGLang builds layers that no checkpoint has. With an empty list the version fits.

## Not covered

GPUs, several hosts, cuts in the network, quantised weights, adapters, drafts, images and chat routes were not in the record. Under `keep` with preemption or an operator's pause, only the tokens of an answer's first version were compared.
vLLM names the versions only in a stream's last chunk, so about 230 streams that ended early couldn't be judged. The Rust code was that of 3f404b18 in all runs.

## The last record for 0.7

Another tester (a model) repeated the last run of the table on the release wheel of 0f10f298, once. **It passed.** Four replicas met 80 faults and 146 versions, and 1,173 answers of 4,324 requests were compared. The largest error was 0.124.
All 10 signals for a writing rank came inside the write. The checker caught all 22 kinds of lie, but missed one old tensor in 1 of 20 tries, and a new cache under `keep` in 2 of 20.

The rules excuse two things while one of several HTTP processes is paused, so the record was also judged without those excuses. Both were used, in one pause of 42 s in SGLang:

- **Two probes passed after 39 s.** That is right. The guide's rule is about silent ranks and followers, and this replica went on loading versions and answering with them.
- **One stream broke after 11 s.** SGLang's launcher probably killed the paused process, though the log doesn't show it. The tokens that had arrived were right.
