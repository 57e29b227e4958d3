# Timeouts when a rank never arrives

`Publisher(timeout=2)` on one rank of two waited 10 s, until the other rank exited. Its first step was
`all_gather_object`, which knows only the process group's timeout, 30 minutes by default. A subscriber's vote had the
same flaw. The options below were argued from how the back ends work; only the last was built.

| Option | Why not |
|---|---|
| An asynchronous collective, and `wait(timeout)` | The operation stays queued. The program's next collective on that group pairs with the wrong one on the late rank, and destroying the group waits for it. |
| A private gloo group | An NCCL job would need gloo to work too, and a connection between every two ranks. Operations still stay queued. |
| The whole vote in the group's key-value store | A dead rank no longer breaks a connection, so the others learn of it only at the group's timeout. |
| **Meet in the store, and then run the collective** | Chosen. |

Each rank adds one to a counter. A rank with a timeout enters the collective only when the count is complete, and
otherwise calls the meeting off. Nothing is left queued, so the test runs a barrier and a good call straight afterwards.
A rank without a timeout pays one `add` and goes straight on, so a dead peer still wakes it.

The first draft let a rank take its own arrival back with `compare_set(n, n - 1)`. That returns the current value and not
whether it swapped, so two ranks that leave together both think that they did. Calling off the whole meeting is
idempotent, and is what the docs promise anyway: when one rank times out, all do.

Ranks may have different timeouts. If one without a timeout is already inside the collective, leaving would strand it,
so the counter also counts those ranks, and then nobody leaves. The meeting's number, that count and the arrivals share
one integer, which makes every change atomic and leaves one key for each group.

A poll such as `fetch(after=v, timeout=0.01)` would fail whenever ranks in step arrive 10 ms apart, so a meeting lasts
2 s at least.

## A store that outlives the job

torchrun keeps its store when it restarts a job. A rank that was killed while it waited stayed in the count, so after the
restart the count was complete one rank early, and the last rank waited alone for the next meeting until its timeout.

| Option | Why not |
|---|---|
| Put `TORCHELASTIC_RESTART_COUNT` in the key | Each node's agent counts only its own failures, so nodes disagree. It also misses other launchers. |
| Each rank counts its own starts in the store | A rank that died before it counted is one behind for good. |
| Agree on a fresh key in a collective | That collective is the one that must not be entered until all have come. |
| A rank that finds its own old arrival starts a new count | Ranks with no old arrival may complete the old count first. |
| **Every rank starts a new count when it first comes** | Chosen. Those that wait move to the new count. |

A count that a live rank started holds only live ranks. A rank without a timeout is inside the collective and can't move,
so a thread does that for it, during the group's first collective only. It needs its own connection, since NCCL's set-up
blocks in the store. Later meetings cost what they did.

Under a real torchrun the old code timed out after the restart. The test uses a real store and threads instead, since gloo
itself sometimes reads a dead rank's address from that store, and fails before reshard is reached.

## The device of a vote

`all_gather_object` on an NCCL group uses the calling thread's current device, and a new thread starts on device 0. A team
now takes the group's bound device, or else the one that was current when it was made, and votes there from any thread.
`reshard.to_thread` also hands its caller's stream to the new thread, which covers constructors and the order of copies.
One GPU can't show the fault, so the test gives each thread a stand-in for its current device.

## torch's private names

The checkpoint back end finds a save's process group in torch's stack frame, and knows a saving thread by its name. No
public hook gives either. Rather than pin torch's version, each is checked by its effect: a save or load that reaches
set-up without the ranks having met is refused, and the first writer asks one of torch's own executors whether it is known.
The thread's name is [no longer needed](seeing-a-save-begin.md).
