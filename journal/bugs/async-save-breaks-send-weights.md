# A sync during an asynchronous save lost both

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** Two ranks called `dcp.async_save`, and then `send_weights` or `Publisher(...)` before the save had ended. The sync raised `Unavailable`, hung, or
gloo aborted the process. The save was mostly lost too, and so was every later call on that group.

**Cause.** torch makes a save's collective calls on a thread of its own. Nothing ordered them with the votes of the caller's thread on the same group, so each rank
queued them in another order. A `Subscriber` with a group, `dcp.load` and the gathering of a LoRA on the host had the same fault, and so did a save with torch's own writer.

**Fix.** Each collective call first waits until this rank's asynchronous saves on its group have ended (`Team.call`, `_saving.py`). All ranks have called the same saves by then, so
the order is the same everywhere. The saves are found by their threads, which covers any writer. Those on another group, with `no_dist` or in process mode aren't awaited, nor is a future's callback.

The wait counts against the call's `timeout`. A rank that gives up can't vote, so it notes a missed call. That counts only after the running save's own votes, which
would reset it, and so stays equal to the count of a rank whose save had ended.

| Not chosen | Why |
|---|---|
| A lock around each collective | Each rank would take it in another order. |
| A private group for each save | Syncs wouldn't wait. But making a group is a collective call that a late rank can't leave, and another writer's saves would still clash. |

**Test.** `python/tests/torch_sync/test_calls_during_saves.py`.

**Cost.** A sync or fetch on the save's group waits for the rest of the save. One that fell wholly between two of the save's collectives used to get through at once. The votes of
`send_weights` and the gathering of a LoRA have no timeout, so they wait for as long as the save's own timeouts let it run. A save with a `process_group` of its own avoids the wait.
The job's own collectives, such as those of a source that gathers, are still the job's to order, as torch says.
