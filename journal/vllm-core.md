# vLLM: the engine's core takes part in an update

## The problem

The back end lived only in vLLM's workers, and four bugs came from what a worker can't do. It can't set the [label](bugs/vllm-labels-another-trainers-version.md),
or drop the scheduler's [caches](bugs/vllm-caches-outlive-an-update.md), or [let steps run](bugs/vllm-update-blocks-serving.md) during its call, or speak for
[other engines](bugs/vllm-send-misses-replicas.md). The trainer had made up for the first with more calls, which left gaps between them.

`EngineCore` makes every call to the workers, between two steps, and vLLM loads plugins there too. So the plugin now wraps `EngineCore.collective_rpc`,
for engines with this back end alone. The price is reliance on three private names of the core, which are the same in 0.34 to 0.36.

## The label

After each call that may change the weights, even a failed one, the core asks the workers what they hold, and that is the label. vLLM's own setter
only compares. It refuses a label even before the first load: an engine can't tell a name for its boot weights from a finish that loaded nothing.

## Caches

| Question | Options | Choice |
|---|---|---|
| Before or after the load? | No step runs between them. But dropping can fail, as while blocks are in transfer. | Before, so that a failure refuses the load, and never leaves old caches beside new weights. |
| Running requests? | vLLM resets its prefix cache only if no request has blocks. | They are preempted, as in vLLM's own pause, and compute their prompts again. |
| How does a caller keep them? | A new field in three places, or vLLM's `pause(clear_cache=False)`. | The pause, which already says just that. A sleep of level 0 uses it inside, and doesn't count. |

The cache of processed images doesn't depend on weights, and resetting it in the core alone would put it out of step with the front end's. It stays.

## Waiting without stopping

| Option | |
|---|---|
| `update_weights` fails at once unless the version is staged | Every caller but our trainer would need a loop, and verl's client can't ask. |
| The front end polls | There are two of them, and calls from several API servers would have no order. |
| The whole call on a worker's other thread | Planning changes the model, and would race with steps. |
| **The core returns a future, and polls** | Chosen. vLLM already answers a pause that way. |

A worker's part is a generator that runs on the worker's own thread, and yields each call that may wait. So only that thread touches the model and the back end's
state, and no lock was added. Each poll gives such a call 2 ms, so that a staged version needs no second poll. vLLM's own call comes last, and takes the outcome.
Calls that arrive meanwhile wait their turn, as they did when the first blocked.

My first plan woke the core with its `WAKEUP` input. vLLM 0.36 handles that in the middle of a step, so the wake-up is a `UTILITY`, which waits for the step's end.

## Engines that share experts

Data-parallel engines of a mixture step together, and each has some of the experts. Each gets the call that loads by itself, so a step between two of those
loads would use both versions, and cache the result. Such an engine therefore refuses to load while its group runs, unless it is paused. Refusing whenever it
isn't paused would shut out TRL, whose server is idle and never paused. If a request arrives between two engines' loads, the second refuses, and the send raises.

That was wrong twice: the first engine kept what it had loaded, and engines behind other servers were never asked. [A vote](one-sequence.md) has replaced the refusal.

## Several replicas behind one address

Nothing tells for certain what is behind an address.

| Option | |
|---|---|
| Repeat the update until all replicas have it | The trainer can't know when it has met all. |
| Compare with the cluster's list of readers | That lacks replicas that were never called, and has other jobs' too. |
| Keep one connection | It updates one replica, and the others go on with old weights unnoticed. |
| **Ask who answers, 16 more times at once** | Chosen. A balancer that takes turns or counts connections shows at once. A random one hides a second replica once in 65,536 sends. |

Each send asks, since a balancer may gain a replica. The questions go out while the workers are already pulling, and the core answers them without its workers.
Their cost has not been timed. A balancer that binds the trainer to one replica can't be seen; the other replicas' labels stay true.
