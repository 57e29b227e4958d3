# Running requests, and hearing of a staged version

## The problem

A load sent every running request back to the queue, to compute its whole KV cache again. With three requests of 1,000 tokens, SGLang's tokens stopped for 13 s while its follower reported a pause of 0.5 s. Users had no other choice, and no figure showed the cost.

A version also came late under load. An engine answers a call only between two steps. The HTTP server asked its ranks again and again whether they had staged, and each slow call of a rank's errand cost another step.
The floor is the staging, one wait for the end of a step, the pause, and the step that makes the token.

## Three choices

`recompute` stays the default, since only it makes each token exactly one version's work without holding up the replica. `keep` and `finish` are [in the guide](../docs/guides/fleet.md#running-requests).

**With `keep`, no later request may find what the old weights computed.** That includes blocks which a running request fills after the load, since they attend to old ones. Emptying the prefix cache once isn't enough: a later request computes the prompt anew, and the next goes on from there into the old request's blocks.

| Option | |
|---|---|
| vLLM's own pause with `clear_cache=false` | It keeps the whole prefix cache. It stays for callers who ask for that. |
| A salt for each version on new requests | It changes every hash that a router computes, and queued requests must be hashed again in the pause. SGLang gets this, as an ending of `extra_key`, since a tree can't evict the nodes that requests hold. |
| Skip the caching of old requests' blocks | vLLM caches from five places, and state-space models also when a request ends. |
| **Evict all hashes, and give the running requests random ones** | Chosen for vLLM. New requests hash as ever. |

Caches outside the engine have keys of their own, so `keep` is refused with them.

**Both engines label a step when they take its tokens,** and both may have the next step under way by then. So a load first takes the results of those steps. SGLang's loop still expects the result, so the connector skips it once.
Moving the labels by one token raises the worst error of the tests' comparison from 0.04 to between 0.26 and 1.5, so they would show that.

**A request in mid-prefill begins again.** The first design kept its cache. Its answer then named only the new version, though the old one had computed half of its prompt.

**`finish` stops admission, and doesn't use the engines' own pauses.** vLLM's `wait` turns new requests away, and SGLang's schedulers have no such mode. To let the queue finish too would make a load wait for a whole batch of rollouts.

## The bell

Ranks stage a version that is like the last wholly on another thread, and then send one datagram to their HTTP server, which answers the follower at once.

| Option | |
|---|---|
| Wake the core when the errand ends | The core still takes that at the end of a step, as it did a poll. |
| One call that stages and loads | The follower could no longer ask the catalog, or wait for its turn, just before the load. |
| Hold the engine for some milliseconds after staging, until the load comes | Tokens would stop for a guess. |
| **A Unix socket in the HTTP process** | Chosen. It opens no port. Ranks on other hosts can't reach it, and are asked between steps as before. |

A ring proves nothing: the load checks what is staged by itself. SGLang's server has one question under way at a time, so it must also stop polling while it waits, or the poll would hold the load back for a step.

## Figures

`bench/scripts/running_requests.py --layers 8 --streams 4 --rounds 4`, with prompts of 400 tokens and a step of 0.02 to 0.03 s. These are medians and worst cases in seconds, of one run each on a machine with a load of about 100 on 32 cores.
"Polling" is the commit "Let running requests keep their KV cache or finish, and count what is computed again". It also lacks [live weights](live-weights.md), which account for part of the shorter pause.

| | | Staging | Pause | Commit to first token | Longest gap | Tokens computed again |
|---|---|---|---|---|---|---|
| SGLang, `recompute` | Polling | 0.15 | 0.077 | 0.47 (0.50) | 0.28 (0.34) | 1,676 |
| | Bell | 0.07 | 0.027 | 0.35 (0.42) | 0.24 (0.34) | 1,664 |
| SGLang, `keep` | Polling | 0.15 | 0.068 | 0.33 (1.27) | 0.08 (0.58) | 0 |
| | Bell | 0.08 | 0.035 | **0.18** (0.24) | **0.07** (0.11) | 0 |
| vLLM, `recompute` | Polling | 0.15 | 0.080 | 0.65 (0.78) | 0.46 (0.50) | 1,669 |
| | Bell | 0.10 | 0.041 | 0.51 (0.73) | 0.40 (0.54) | 1,669 |
| vLLM, `keep` | Polling | 0.09 | 0.068 | 0.23 (0.25) | 0.15 (0.19) | 0 |
| | Bell | 0.05 | 0.039 | **0.13** (0.19) | **0.14** (0.18) | 0 |

With `keep`, the first token comes after the staging, the pause and two steps in both engines. SGLang's longest gap is the pause and one step. vLLM's is 0.08 s longer than that, with or without the bell, and that wasn't traced.

## Wrong guesses and limits

- **A mixture of experts seemed to break `keep`:** single tokens were off by up to 1.0, in a pipeline. A Llama in the same pipeline was within 0.04 five times, and the mixture was also off by 0.18 with no load at all. It is bf16's rounding, so the tests use a Llama.
  In f32 the same mixture and pipeline were within 0.00001 for all 46 answers, 33 of them across a load, under faults and rollbacks.
  With no engine at all, transformers in bf16 picked other experts than in f32 for 61 of 4,800 tokens. Those were off by up to 1.03, and the others by up to 0.12.
- **SGLang's ranks have no use for the [vote](one-vote-for-replicas.md).** The follower chooses the version, in Rust, and one message gives it to all ranks, each of which refuses any other. They can't wait for each other either, since a pipeline's stages get a call one after the other.
- Under `finish`, a request that vLLM had preempted [could span versions](bugs/preempted-request-spans-versions-under-finish.md). SGLang's finished on one version in all of 210 answers, with a preemption forced every seven steps.
