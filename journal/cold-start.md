# A replica starts from the store, and learns its map before its first version

## The problem

A replica with no files took three commands, and answered from random weights until its follower had loaded a version. That load was the dearest that a rank ever made. It filled buffers, ran the engine's reload, and then
[learnt its map](live-weights.md) in the same pause: 3.5 s for 1 GB where 0.6 took 0.2 s, and 11 to 39 s for 30,000 tensors. The rank's peak rose by twice its weights.

The roofline for that pause is one copy of the rank's bytes, about 0.15 s for each GB, with no memory beside the weights.

## Where the load happens

| Option | Verdict |
|---|---|
| A loader class in each engine, which reads the version inside the engine's own cold start | It needs a second way to choose the version, agree on it among ranks, label it and retry, beside the follower's. The map would also be learnt before the engine's warm-up, which changes the model. |
| A command of ours around the engine's | It works for any engine, but must pass on signals and be told the port twice. |
| **`--load-format reshard` rewrites the server's arguments** | Chosen. The server exports the small files, starts as a dummy, and runs `reshard follow` as its child. No rank knows of the format, so engines that start as the 0.6 guide says gain the same. |

The follower is a process and not a thread, since vLLM forks its workers after it has parsed its arguments. The files' folder is named by their hash, since both engines cache what they compile under the model's path.
The price is that it serves only the engines' HTTP servers, and not their classes for offline use.

## Learning without a version

The check needs values that the engine can load by itself and that the map can write. A second noise does that as well as a version. It has no value in common with the first, and random bits where four-bit weights are packed.
So a rank loads the second noise, takes its digests, records a load of the first, and writes the second through the map. Its buffers are never touched, so on CPUs they take no memory.

A tensor whose value the loader keeps in Python must be recorded with its real value. Only those are read ahead, and the rank then learns once more. Anything that fails leaves the old way through buffers, which also gives the refusal.

## Through the node

[`Reader.load`](straight-into-the-arrays.md) needs no buffer at all, but each of its readers asks the stores. So an engine stages its first version in its node like any whole one. A host then pulls what its ranks share once, and hosts that
start together relay. The copy from there goes straight into the weights, and yields the sums that the next version needs, so the stores hash nothing for it.

The host still holds the version once more for that moment, in the node's memory or a spill file. A node that frees each parcel once its readers have it would end that. It isn't built, since a late twin would find the parcels gone.

## Figures

`bench/scripts/live_weights.py ENGINE --model 1g`, in single runs on four cores of a busy machine, with a build that has debug checks. The first row is from [the quiet machine](live-weights.md#on-a-quiet-machine) and the busy one before it.

| A Llama of 981 MB | The first pause, s | The rise of the rank's peak, MB | Extra memory afterwards, MB |
|---|---|---|---|
| Before, in both engines | 3.5 | 1,957 | 109 to 273 |
| vLLM | 0.16 | 1,009 | 177 |
| SGLang | 0.17 | 1,009 | 129 |

The peak that is left is the node's shared buffer, which the rank maps. The learning itself costs what it did, but no pause has it.

## What failed, and what is left

- **SGLang's warm-up was first skipped,** since the server refuses requests until it has a version. SGLang binds some methods in a layer's first step, so the second update found [a changed model](bugs/live-map-keeps-what-other-code-wrote.md) and ran the
  engine's reload. Now the warm-up passes, and a first version waits for it.
- **An engine that starts from a checkpoint still learns in its first pause.** Half of that was the two digests, at three passes each, so on the host they now take one. Python's collector took another 0.5 s, and now runs only if the tape has memory that the model can't reach.
  Learning from the checkpoint at the start would end the rest, but would be wasted whenever a trainer publishes other dtypes or buffers than the checkpoint has.
- **NVFP4's experts in vLLM gain nothing yet.** The loader asks whether the gate's and the up projection's scales are equal. They differ in both kinds of noise and are equal in a version, so the first write finds that the loader would decide
  otherwise. It runs the engine's reload, and the second update learns again. Reading every single number ahead, and not only the fixed ones, should end that.
