# A `state_dict()` that had parted from its module was published or filled in silence

## Found by

An independent tester of the clients (a model).

## How it showed

With `model.state_dict()` as the target, the model was offloaded and loaded again. The next fetch returned version 2, and the model computed
with version 1. As the source, such a dict gave the old weights under each new number, and so did FSDP1's.

## Cause

A state dict has other tensor objects than its module, on the same memory. Offloading gives the module's tensors new memory, and the dict
keeps the old. Only a subscriber looked for copies, and only in its first call.

## Fix

A publisher or subscriber notes which of the module's tensors each entry is. On every call, an entry whose tensor has moved is replaced in the
dict. An entry that the caller has replaced is left alone. The call is refused where there is no one answer: the entry was another view of memory
that the module has given up, or the dict could be that of two modules and only one has moved.

Copies can't be followed: those of FSDP1, and those that a hook makes of trained parameters. A publisher takes them once, and again only after its
caller has renewed them.

A dict that shares no memory with a module when the publisher or subscriber is made can't be told from a snapshot, and is taken as one.

## Rejected

Refusing every dict whose module has moved would break the promise that tensors may be offloaded. Following without changing the dict would let a caller's own
`load_state_dict(state)` put the old values back. Calling `state_dict()` again to renew copies may be a collective, which `publish` must not make.

## Test

`python/tests/torch_sync/test_following.py`.

## Cost

Only for what `state_dict()` returned: one search among all objects in the constructor, and one walk over the module in each call.
