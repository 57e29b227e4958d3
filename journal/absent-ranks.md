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
