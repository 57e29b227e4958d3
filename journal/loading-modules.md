# Making a fetch do what `load_state_dict` does

The subscriber wrote into the tensors that `state_dict()` showed. That is right only if they are the module's memory and
loading is nothing but a copy. We knew otherwise from small modules whose outputs differed from a control's after a fetch
that returned: hooks that show copies, FSDP1, weights derived in a load hook, and a cache keyed on `_version`.

## Which modules are written in place

| Option | Verdict |
|---|---|
| Always call `load_state_dict` | Right, but every model pays a second copy, and its shards are worked out anew on each call. |
| Compare the state dict's addresses with the parameters' | Finds copies, but not a load hook that scales, swaps or derives. |
| Write in place, and then load the module's own tensors into it | Runs the hooks, but one that swaps two keys reads what it has just overwritten. |
| **Look for code: any hook or replaced method sends the whole module through `load_state_dict`** | Chosen. |

torch's own hooks for FSDP2 and activation checkpointing, and batch norm's method, change no values and are exempt. They
are recognised by their function's globals, since `functools.wraps` lets a user's hook borrow torch's `__module__`.

The load path is the in-place path aimed at a state dict of new tensors. They are new for every call because
`set_extra_state` usually keeps the tensor that it gets, and a reused one would change under the model.

## What it costs

Hooks may be added at any time, so the check runs on every call. CPU milliseconds for one look at 2,000 tensors, the 10th
percentile of 400 interleaved runs on a busy machine:

| | Before | Now | Raising `_version`, on a fetch |
|---|---|---|---|
| Dict of tensors | 1.36 | 1.28 | 0.10 |
| Dict of DTensors | 1.46 | 1.48 | 0.24 |
| Module of 2,000 layers | 5.85 | 3.88 | 0.18 |

A separate walk for hooks added 0.63 ms to `state_dict()`'s 3.05. One walk that also gathers the tensors is faster than
`state_dict()` alone. Asking each tensor whether it is negated is paid for by no longer making a device object. Raising the
version of a DTensor's local tensor too cost 0.50 ms; torch's own `copy_` doesn't raise it, so neither do we.

## Copies

A function's tensors are temporary if their storage dies once we drop them. Comparing two calls' addresses would be
simpler, but refuses a function that makes new tensors and keeps them. A publisher uses the same sign the other way: it
keeps a function's memory only after that has outlived a call by itself.

A wrong guess: that dropping our references freed a load's copies. A recursive closure formed a cycle, which kept a whole
state dict until the next collection. A test with weak references found it.

## Quantised tensors

Going through plain values would quantise twice, so their inner tensors are stored. Those mean something only with the
same settings, so a hash of the settings is in their names, and a difference shows as a key mismatch that `strict=False`
doesn't excuse.

## Names

`module.` may be DDP's or a real child's. A module can be asked, but a stored name can't. Deciding key by key goes wrong
for DDP around a model that has a child named `module`, so each side is respelled as a whole, and the pair of spellings
that matches the most keys wins.

## Ties

Refusing every version that stores a target's tied names apart would refuse all imports and checkpoints, which store
equal copies. So the values are compared, at the price of reading that tensor twice.

## What remains

A function that returns a dict hides the module, so its load hooks can't run. The docs say to pass the module, and [a `state_dict()` is refused](dicts-and-modules.md).
