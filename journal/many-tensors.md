# Checking many tensors

## The problem

An FP8 mixture of experts has 117,000 tensors. With one byte changed in each (60 MB in all), `apply` took 2.2 s of its thread's CPU and `publish` 1.6 s. The same bytes in two tensors took 0.012 s.
Every call must notice a tensor that was replaced, resized, freed or negated, and must keep each storage from being freed while Rust uses it without the GIL. That took five passes in Python or through
torch's Python methods: the scan, pointing each shard at its tensor, a loan for the check, another for the write, and pointing each shard at nothing.

The roofline is memory's latency. A tensor's fields lie in three allocations, so a pass that misses the cache in each costs about 0.03 s unless it prefetches.

## Options

| Option | Why not, or why |
|---|---|
| Trust the version counter, or the object's identity | `tensor.data = other` and `storage.resize_(0)` change neither. |
| Call torch's methods from Rust | Six calls for each tensor, of which two make tuples. By estimate one pass would use most of the 0.1 s. |
| DLPack's exchange functions | They are official, but show neither the storage nor a lazy negation. |
| **Read the fields of `TensorImpl` and `StorageImpl`** | Chosen. The loans already rely on the second's layout. |

A *mark* is a tensor's sizes, strides, offset, dtype, device and dispatch keys, with its storage's address, size and deleter. It is only ever compared with the mark of a tensor that has passed the old,
close look. So every refusal still comes from the old code. The layout is learnt from sample tensors; with a torch that has another, there are no marks and calls are as slow as before.

- **A scan** whose names, places and marks are those of the last one takes over its result.
- **The core keeps no view** of a module's tensors. It is lent the scan's list for each call, and checks the whole tensor that a shard is part of.
- **A loan** of memory from torch's own allocator parks the storage's owner in a table, where it used to make a second storage object. Other storages get one close look for all their views.
- **A sleeping engine** is asked about once for each 2 MiB page in which a tensor begins.

One check became stronger. If another thread replaced a tensor's data between the scan and the write, the version went into the old memory in silence. That now raises.

## Measured

| Seconds of the thread's CPU, unoptimised build on a busy machine | `apply` | `publish` |
|---|---|---|
| Marks and the new loans | 0.17 to 0.21 | 0.13 to 0.17 |
| And prefetching 8 and 16 tensors ahead | 0.13 | 0.11 |

With release builds on an otherwise idle VM (AMD EPYC), in three runs each:

| Seconds of the thread's CPU | `apply` | `publish` |
|---|---|---|
| Before, torch 2.16 | 1.20, 1.38, 1.54 | 0.89, 1.10, 1.16 |
| After, torch 2.16 | 0.12, 0.22, 0.22 | 0.085, 0.11, 0.14 |
| After, torch 2.11 (two runs ended in time) | 0.14, 0.16 | 0.10, 0.11 |

So the goal of 0.1 s is missed, by little for `publish` and by up to twice for `apply`. The profile is now flat: summing and comparing the bytes is the largest item, at 13%. `apply` still borrows every storage twice,
for the check and for the write, and torch takes about 0.02 s to count the tensors' versions.

## What is left

- These figures are for a dict of plain tensors. A module is still walked in Python on each call, and DTensors and `Part`s take one light pass.
- Tensor subclasses, tensors of over five dimensions, and tensors that each have a foreign storage still get the close look.
- Without [work on the device](reader-on-a-device.md), a GPU's tensors are copied one by one.
