# Seeing a save begin

`dcp.save` and `async_save` gather the state before any documented hook of a back end runs, and with `async_stager=` no
hook runs on the caller's thread at all. So the writer missed failures, the order of calls, and values that the stager
had lost. The options below were argued from torch 2.16's source.

| Option | Result |
|---|---|
| Require a new id for every save of several ranks | Sound, but it ends the documented `checkpoint_id="last"`. |
| Refuse other stagers | It ends documented programs, and doesn't help with a `state_dict()` that raises. |
| Patch torch's functions | It changes saves that have nothing to do with reshard. |
| Count in `reset` | torch calls it only if there is an id, and for `async_save` only on the saving thread. |
| **The writer's `__bool__`** | Chosen. torch tests `if storage_writer:` at the start of every call, and that frame has the call's arguments. |

For `async_save` the test is in torch's logging wrapper, whose keywords are the very dict that the function is about to
get. The writer puts a stager of its own there, around the caller's. A copy of the writer for each save would have done
too, but a subclass would then have noted its results on the copy.

The staged state is a subclass of `dict` that carries the save: its turn, its id and its entry in the ledger. torch
hands it to `dcp.save` on the saving thread, or pickles it there. That replaces the `Stateful` which wrapped one value,
and which an empty state dict had no place for. It also ends the reliance on the name of torch's threads.

All of this rests on private names, so each is checked by its effect. A save or load that reaches its ranks' meeting
without having been seen to begin is refused, and so is a save that torch's executor makes with a plain dict.
`test_a_torch_whose_calls_begin_otherwise_is_refused` renames and unwraps torch's functions to show it.
