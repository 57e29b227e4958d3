# An independent check of the fleet's features

A model that had written none of this code listed what the guides promise, and looked only for wrong answers.

| Promise | What was tried | Result |
|---|---|---|
| A tensor that is replaced or moved is noticed. | 120 versions with 14 kinds of random change on both sides, also between `stage` and `apply`: swaps, transposes, `set_`, freed storages, negated views, shared memory. | Held. |
| FP8 has the same bits with any sharding. | All three formats, with random cuts through blocks, transposed parts, experts and replaced tensors, against a separate reference. One process. | Held. |
| `assume=` isn't trusted. | 60 readers with right and wrong guesses, swapped rows, later writes, `rebind`, mirrors and a new layout. | Held. |
| A JAX tree has its version's bits, and keeps them. | Five dtypes, other and reversed meshes, and a leaf of 64 bits. One process. | [The last was narrowed.](bugs/jax-narrowed-wide-leaves.md) |
| A trained part can't be frozen. | Modules, dicts, generators, merged LoRAs and a BatchNorm. | [Three passed for frozen](bugs/trained-part-passed-for-frozen.md), and [the BatchNorm still does](bugs/frozen-values-are-not-compared.md). |
| A request gets the adapter that it names. | Going back to an earlier path in a real `LLM`. | [It didn't.](bugs/earlier-adapter-path-gets-the-later-version.md) |

## The record of `reshard follow`

Five toy engines and their followers ran as processes beside three nodes: one took the newest version, one a pin that moved at random, and three had `--max-paused 1`. A trainer published three times a second.
For 130 s, followers, engines and nodes were killed, or paused for up to 12 s. Clients recorded each replica's health, its version and a checksum of its weights. Two seeds ran before the fix, and the same two after it.

| | Faults | Answers | With other weights than named | Ready with no version, or gone back without a pin | Turns | Two paused at once |
|---|---|---|---|---|---|---|
| Before | 74 | 23,358 | [183, from three loads](bugs/restarted-engine-loads-what-it-never-staged.md) | 0 | 646 | 2 |
| After | 75 | 27,828 | 0 | 0 | 767 | 2 |

Each overlap came as a follower or an engine woke from a pause of 12 s, in which its turn had run out. All replicas were level within 5 s of the last publish.
The record wasn't checked against `--max-behind` or the 30 s of silence, and no real engine ran under faults.

## Three tests that replaced others

- `publish_gathered` is as strict: its sum must be exact, so a shard that it misses fails it.
- `test_plain_layers_are_filled_in_place` still fails if a tensor goes through a buffer. It no longer sees a further shard with a buffer, or the address that the core has. Those could only cost memory, or fail the tests of values.
- `test_stores_that_lost_the_base_get_the_extent_from_the_device` makes its case certain, and checks the bytes. It no longer publishes from a device on top of a version that was removed.
