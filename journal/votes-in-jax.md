# Votes in JAX

## The problem

The processes agreed by `process_allgather`, which [has no timeout](bugs/jax-fetch-ignores-its-timeout.md) and [can't be left](bugs/jax-interrupted-fetch-strands-the-other-process.md).

## Options

They were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The same collective on a thread | One that was left would pair with the job's next. JAX has no private group. |
| Sockets of our own | They need addresses, ports and a credential. |
| JAX's key-value store | Chosen, though its interface is private. It refuses to overwrite a key, so the first writer decides. |

A call has one verdict for all its votes, so a process that leaves between two needs no second message. Calls pair by their count. A late process fails each call that the others have left, at once,
and so catches up. Process 0 deletes a call's keys once all have come to a later one.

## Limits

The store is in process 0. If that is paused just as the last notes arrive, the others [wait past their timeout](bugs/paused-jax-process-splits-a-fetch.md) for the verdict.
Each look reads all processes' notes, and only two processes were tested.
