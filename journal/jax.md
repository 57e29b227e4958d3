# JAX trees through host arrays

## The problem

A JAX job had to work out each shard's box by hand. Its arrays are also immutable, while a reader patches its arrays in place.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Patch a `jax.Array` through its address | Other trees may share that buffer, and a computation that is under way may still read it. |
| Fetch each version into new host arrays | Every version would cross the network whole. |
| Scatter the changes into a donated array | Only the changes would cross the bus, but the caller would lose its old tree, and each new count of changes would need padding or a new compilation. It is the one to try on accelerators. |
| **Keep each process's shards in host arrays, patch those, and make new arrays from them** | Only changes cross the network, and every tree that was returned stays valid. |

Devices that have the same box share one host array, and only a shard's first replica is published. An array on a CPU may keep the memory that it was made from, so there the host array is copied first.
After each step of a call, the processes exchange one short note. So all of them get the same version, or all raise.

## Measured

`bench/scripts/jax_trees.py` ran once on an idle VM with 32 AMD EPYC cores: 1.07 GB of bf16 on eight CPU devices of one process, from rows to columns, with 2% changed. Figures are the median and the worst of seven rounds.

| | Sync, s | The worker's call, s | MB pulled |
|---|---|---|---|
| The first version, once | 1.50 | 0.61 | 1,074 |
| A step | 0.49, 0.52 | 0.40, 0.41 | 12.2 |
| Orbax saves to `/dev/shm`, and restores | 1.65, 1.80 | 0.68, 0.75 | |

The worker's call is four fifths of a step, though it pulls 1% of the bytes. It wasn't profiled, but it copies the whole tree, so that part still grows with the model.

## What we got wrong

JAX [narrowed a leaf of 64 bits](bugs/jax-narrowed-wide-leaves.md) with only a warning.
