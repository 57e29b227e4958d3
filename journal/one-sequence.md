# One sequence for every load

## The problem

A load had four paths: SGLang's, and vLLM's for a follower, for a follower of a mixture, and for a trainer. Each had some of the steps, and testers found five bugs in the gaps:
[mixed servers](bugs/servers-that-share-experts-mix-two-versions.md), [mixed engines](bugs/refused-update-leaves-shared-experts-mixed.md), [a version that was rolled back](bugs/finish-loads-a-version-that-was-rolled-back.md),
[an unready fleet](bugs/finish-makes-a-data-parallel-replica-unready.md) and [aborted requests](bugs/sglang-load-aborts-running-requests.md). Three of them took no fault.

Now the serving process runs `_engines/sequence.py` for all four, after staging: hold, ask the catalog, write. An engine only says what each step means for its ranks.
The options below were weighed by reading the engines, and only the chosen ones were built.

## Who asks the catalog after a wait

| Option | |
|---|---|
| The follower, with the wait as a call of its own | Admission would stay closed between two calls, so it needs a lease for a follower that dies. Trainers would need the same again. |
| The follower hangs up once it objects | It notices a removal only within 5 s, and not at all while it is paused. |
| The ranks check that the version exists | That misses a pin which has moved back. |
| **The ranks, with the follower's own rule from Rust** | Chosen. The follower's calls stay as they are, and trainers get it too. |

A load that waits for nothing asks nothing, since its caller just has. So a dense vLLM's load under `recompute` or `keep` is still one call.

## How engines that share experts agree

| Option | |
|---|---|
| Refuse servers that have only some of the engines | That is how large mixtures are served. |
| Compare versions inside vLLM's pause | The pause waits for all servers, so one stopped follower stops every token. A second pause can also miss the vote on the first, and hang. |
| Vote in the group's key-value store, then pause | A withdrawal must be atomic with the last vote, and the pause's hazards stay. |
| **Exchange offers between the cores' common steps** | Chosen. All cores see the same offers between the same two steps, so a unanimous vote needs no pause, and anyone may withdraw at any step. |

The cores exchange where vLLM's own all-reduce is, and after every step while any has an offer. An idle group makes no steps, so an offer starts a wave as a request does.
Under a caller's pause there are no steps either. A trainer may then update its servers one by one, followers wait for each other through the group's store, and the end of the pause compares the engines.

Each exchange also carries a digest of the weights that an engine holds. That covers what no vote can: a write that fails on one engine, or vLLM's own reload on one server. Outside a pause, such a reload is noticed only at the next exchange.

**Two followers that each take the newest version may never meet,** if staging takes longer than a training step. So the server with the lower offer tells its follower the higher one, which then stands still.

## Under faults

Two servers shared a mixture's experts for 100 s, under four clients. Their followers were stopped and killed, and the servers were stopped and paused. Each token was compared with transformers in f32, under the version that it named.

| Run | Versions published, and seen | Answers | Failed | Worst error |
|---|---|---|---|---|
| vLLM 0.36, `recompute` | 154, 66 | 216 | 0 | 0.039 |
| vLLM 0.34, `finish`, while followers still loaded alone in a pause | 154, 39 | 181 | 13 | 0.038 |
| The same, with followers that wait there | 154, 40 | 192 | 0 | 0.034 |

## Wrong guesses

- Comparing the engines at the end of a caller's pause seemed enough. But a follower whose partner was stopped loaded alone there, and the replica then rightly failed its requests, as in the second run.
- Refusing a dummy engine's early requests at the door seemed enough. It would also have closed the routes for checksums and pauses, so the answers' labels decide.
- For dense engines it seemed simpler to let each load alone, and call the replica's version the oldest. After a rollback the oldest is the one that was wanted, so the follower would have left the other engine behind.
