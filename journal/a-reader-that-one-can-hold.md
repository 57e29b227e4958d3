# A reader that one can hold

## The problem

Engines are about to have their live weights patched, which adds states to the reader, and nobody could hold the ones that it had. A review counted 32 fields that were mutexes or atomics.
One function had ten arms over four outcomes and three kinds of try, and kept one state as the text of an error. Four places in `Staged` decided whether a write went back to the network.
None of it had a test of its own: each rule could be reached only through a cluster.

That had a price. [A paused poller applied a removed version](bugs/paused-poller-applies-a-removed-version.md), because a time was taken in the two files that talk to the network, and judged in a third.

## The design

| Part | Job | I/O |
|---|---|---|
| `reads/` | One enum for each selector, and what each call is answered. Events go in, and commands come out. | None |
| `task.rs` | Owns that state, keeps the clock, and starts and stops jobs | Channels |
| `jobs.rs` | Stage, resolve, ask whether a version exists, raise a hold | The network |
| `prepare.rs` | Sums the arrays, and pulls what they lack | The network |
| `decide.rs` | Write, or pull pieces, other patches or everything | None |
| `write.rs` | Fills the arrays, and tells which have changed | Memory and the spill file |
| `apply.rs` | The one loop of preparing and writing, for async and blocking calls, with and without a vote | |

**One rule says what is fresh.** Jobs are numbered as they start, and a call remembers the next number. A call may have what a job of at least that number has vouched for. All work is dated by its job's start.
That replaced the calls' numbers, `Tried`, `Presence` and every time that was taken in the network's code. The numbers are no clock, so a pause can't confuse them.

**The task keeps each call's deadline.** A call of 0 s is then answered from the state, and doesn't race a timer. Before, it got whatever finished within the timer's next millisecond.

## Options

Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| Must short polls add up? | The review proposed `stage(wait=False)` as the only way, for about 550 lines fewer. But the guide's own loop polls. | They still do. |
| Who owns the state? | A mutex that calls and a driver share, as in Quinn, saves a hop between tasks. But then two kinds of code start jobs and arm timers. | One task. The hop is measured below. |
| Does a job run inside that task? | It would save another hop. But planning for many tensors takes long enough to make every poll overrun. | Each job is a task. |
| On which runtime? | The store's is one thread in Python, which also renews holds. The caller's may end between two calls. | The store's in Rust. Python opens a large reader on its threads for bulk, where staging ran before. |
| Does the task own the base too? | A write runs on its caller's thread, which may be blocking the only thread of the task's runtime, and a `Staged` outlives its reader. | No. The base has a lock, and the ten other shared fields are now one struct behind another. |
| When does a watch ask whether its version exists? | Only after staging is simplest, but adds a round trip to each sync of a poller: 150 ms at a far site. | As soon as the hold is heard of, beside the staging. |
| How fine is "changed"? | Pieces are free, but one piece has hundreds of small tensors. Marking tensors while verifying costs every reader. | Exact for each tensor, from a second decoding of the cuts, and only for a caller that asks. It can ask before its pause. |

## What changed for callers

- A confirming hold is released at once. It used to stay with the `Staged`, as a second hold on the same version.
- After a failure in the background, the next call stages again at once. It used to take a hold first, only to learn the number.
- Finished work is dropped as soon as its version is known to be removed, so the removal returns sooner, and a watch goes on without waiting for the next call.
- Finished work for which nothing has vouched in 15 s is dropped, since its hold may have ended.

## Wrong guesses

- **That the code would shrink.** The review expected about 1,000 lines fewer, but by giving up short polls. With every behaviour kept it is about 800 lines longer, of which 100 tell what has changed. What went is the shared state, and the rules now have 31 exact tests that need no cluster.
- **That `errands` and `aside` would go.** A held version's reads and the pulls of a `Staged` still use errands, now without the four methods that only staging needed. A blocking `apply` must still pull on a runtime that it may be blocking.
- **That the two known issues would end.** [A lasting hold after a cancelled `stage`](bugs/short-stage-poll-holds-for-good.md) needs a command that lowers a tenure, and for a cancelled call even that would starve the next.
  [A read that outlasts its timeout](bugs/large-spill-fails-with-no-store.md) has overwritten the old bytes, whoever owns its state.

## Speed

Medians in milliseconds, from Python, of three runs of each in turn. They are from development builds on 4 cores of a machine with a load of 60, so only the last row shows a difference.

| | Before | After |
|---|---|---|
| A fetch of 8 KiB, through a node | 10.5, 6.7, 6.8 | 11.5, 6.2, 8.9 |
| A fetch of 2% of 64 MiB | 79.7, 71.0, 73.0 | 78.2, 67.4, 71.8 |
| A poll of 0 s that finds nothing | 1.28, 1.28, 1.27 | 0.04, 0.05, 0.03 |

That poll includes its way to the task and back, so the hop costs under 0.05 ms. It used to wait for the timer's next millisecond.

## For the next step

An engine checks while it serves with `Staged::check`, asks `Staged::changes`, and gives the `Checked` to `write` in its pause. A first version that goes straight into the arrays is one more `Decision`, and a write that
repeats until nothing is left, as `Rest` does today for a spill file that has failed.
