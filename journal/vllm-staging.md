# vLLM: staging while it serves

## The problem

The first adapter did everything inside `update_weights`: it began a reload, planned, pulled and wrote. vLLM's workers run such a call between
two steps, so the engine stood still for the whole transfer. A version that didn't exist raised only after the reload had begun, and vLLM has
no way back from there.

## Where a version waits

| Option | |
|---|---|
| Patch the live tensors | A reload views them back to the checkpoint's layout and zeroes some, post-processing repacks them, and sleep discards them. So they are often no base, and `apply` would have to pull in mid-reload. On a GPU there must be host buffers anyway. |
| Only `stage` ahead, and patch host buffers in the pause | The pause then also has the check and the patch of the whole shard. A thread that never applies holds a version, and its patches grow with each one. |
| **A thread keeps host buffers at the newest version** | Chosen. The pause is one copy, and needs no network: a test stops the cluster for it. |

The price is that an update to an older version than the buffers' comes whole. vLLM's own `sparse_disk` back end also keeps a host copy.

## Planning without a reload

`plan_loads` works only between `start_reload` and `finish_reload`, and the boxes must be known before anything can be staged. A model on the meta
device would register its layers' names twice. So we copy the rank's storages to the host, start a reload, plan, and put back the bytes, the views,
the attributes and vLLM's three flags. The plan's destinations are views of storages, and stay valid. The same copy guards the first load of each new set of
tensors, since only a load shows that they are this model's. What this needs of vLLM's private state is all in `_reload.py`.

## Two phases for free

vLLM's three calls reach all ranks in turn. So `update_weights` only gets the version, and `finish_weight_update` starts the reload, writes and ends it in one call.
No request can then see half an update, paused or not. That alone isn't enough: a rank whose `update_weights` raises leaves the session while the others stay in it,
and then neither `start` nor `finish` works on all. So the ranks exchange their versions over vLLM's gloo groups, and raise together.

vLLM also calls an engine unready after any failed update. The adapter replaces that answer with whether the weights are really torn.

## How the trainer knows that workers have staged

The four calls of vLLM's client return nothing. An exception could carry the answer, but would log a traceback for each poll. The catalog could, but a version in host buffers is
not yet applied, and it would have to be told which readers are this client's. `collective_rpc` exists over HTTP and Ray, and asks exactly the workers that the update will reach.

## What the tests found

- Before 0.36, vLLM's executor stops reading its workers' replies at the first failure. After one missing version on two ranks, every later call got the reply to the one before, and
  the server never recovered. The adapter now raises any rank's failure on the last rank alone, whose reply is read last.
- vLLM 0.34 plans no loader that casts, so an f32 trainer made every rank pull the whole model. Its refusal names the dtype that it wants, and we plan again with that.
- vLLM 0.34 doesn't check that an update is complete: a version with one layer of two loaded without a word. We check it ourselves there.
- On CPUs, vLLM packs experts at a cold start and not after an update, with any back end. The test of Qwen3-MoE switches the packing off.

## What it costs

These are seconds from the trainer's call until one server rank has SmolLM2-135M (269 MB), with 2% changed, and the server's pause in brackets. Each is the median of 9 or 15 turns of `bench/scripts/stacks_sync.py`, on release 0.4.0 and a shared VM with 32 AMD EPYC cores, as with `--trust-disk`.
Compare only within a row, since the first checkpoint's pause ranged from 0.24 to 0.68.

| Trainer | The adapter | `reshard.torch` alone | A checkpoint in `/dev/shm`, and `reload_weights` |
|---|---|---|---|
| vLLM's API, from bf16 | 0.29 (0.07) | 0.21 | 0.88 (0.68) |
| The same, with a Llama of 1 GB | 0.69 (0.09) | 0.58 | 0.91 (0.27) |
| TRL, from f32 | 0.26 | 0.18 | 0.52 (0.16) |
| verl, from f32 on two ranks | 0.30 | 0.18 | Not run |

The aim was at most 1.2 times `reshard.torch` on the same tensors. It is just met at 1 GB, and missed at 269 MB:

| Adapter | Against patching in place | Against a host copy |
|---|---|---|
| vLLM, 1 GB | 1.19 | 1.18 |
| vLLM | 1.36 | 1.31 |
| TRL | 1.48 | 1.38 |
| verl | 1.69, or 1.26 without verl's own calls | 1.60, or 1.20 |

At a load of 150, the last three had been 1.37, 1.35 and 1.80. I guessed that round trips mattered, and took out the call that prepared the workers at each sync, and one of the trainer's three collectives. That gained nothing
that showed. Timers around each step, on a quiet machine, then gave this for vLLM at 269 MB:

| Step | ms |
|---|---|
| Publishing, and staging while the trainer polls | 196, against 206 for all of `reshard.torch` |
| Three HTTP calls, without their work | 14 |
| vLLM's `start_reload` and `finish_reload` | 14 |
| Copying the buffers into the model | 133 |

The copy was the surprise, since verl's workers, which have one thread, took 30. torch spreads each of 272 copies over all cores and waits for the slowest.

| The copy, in ms | 269 MB | 1 GB |
|---|---|---|
| torch, with threads that sleep at once, as the tests set them | 133, 147 | Not run |
| torch, with threads that spin, as by default | 21, 29 | 356 and 974, while the host withheld some cores |
| torch, on one thread | 29, 30 | 117 |
| **Eight threads that each take whole tensors** | 29 | 45, with about as much withheld |

The last is chosen for plain copies on CPUs. GPUs still get queued copies. TRL and verl weren't timed again with it; at 1 GB they had been at 1.62 and 1.46, with copies of 356 and 117 ms.

At 269 MB the aim allows 40 ms, and vLLM's own calls and reload take about that before a byte is copied. verl spends 75 ms more in stopping and resuming its replicas, for any back end.
Patching the live tensors on CPUs would spare the copy, but would help no GPU and still miss, so it wasn't built.

## Without a plan

Each rank then needs whole tensors. Buffers for them bring staging, deltas and the relay, but eight copies of a large model fit on no host. So a rank keeps them up to a 16th of
the memory, and otherwise streams them as before. One copy for the host, shared by its ranks, would be better, and wasn't built.
