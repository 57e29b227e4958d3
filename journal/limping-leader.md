# A leader that limps

## The problem

A follower's patience was four times the last gap between its leader's messages, up to 10 s. That keeps a starved group from churning through elections. But it can't tell who is slow.

- A leader whose stalls grew by half each time taught its followers to bear them. It kept its seat, and every sync waited for it: 1 to 5 s on a quiet machine, and up to 85 s on a busy one.
- A follower that had been cut off for 2 s took that for a slow group. If the leader died just then, three voters had no leader for 11 s.

Nothing here is bound by hardware. The floor is how long one must wait to be sure, and an election costs about 20 ms once it begins.

## Options

| Option | Verdict |
|---|---|
| A fixed patience | The first design of all. It never elects a leader on links or disks that take a second ([voter recovery](voter-recovery.md)). |
| The leader hands over when it sees its own clock jump | Not built. It misses a slow link, and the handover must come from the one process that hardly runs. |
| Patience grows only when the follower's own ticks are late | Not built. Links that are all slow leave the ticks prompt, and stalls under 0.75 s would still go unpunished for ever. |
| The group's patience is the least of its voters' | Not built. It ends the 11 s, but not the limp, and makes a starved group as nervous as its luckiest member. |
| **Followers charge the leader for the delay that the other voters don't share** | Built. It leaves patience as it was, so a starved group behaves as before. |

## The rule

Each follower sends its leader an empty echo ten times a second. Once an answer or a heartbeat is 0.2 s late, it asks the other voters too, until the leader is heard again.
The leader is charged for that wait, less four times what a quorum without it took. A negative charge pays debt off. The follower wants an election at 0.75 s for one wait, or 1.25 s for several, and debt fades at a tenth of the time that passes.
The usual pre-vote then needs a quorum with the same wish, so one follower's bad link deposes nobody.

Two more terms guard against churn:

- **A follower's own stalls are credit.** The members of a starved group stall in turn, so the others are often prompt just while the leader stands still.
- **The limits double from the third limping leader in a row,** until two minutes have been calm. If the load of a thousand hosts is what slows a leader, each successor limps too, and each election adds a storm of handshakes.

## What failed

All of these showed in the voters' simulation, on a virtual clock.

| Try | What happened |
|---|---|
| Judging only the gaps between the leader's messages | A link with 150 ms each way was never noticed under writes. Entries and heartbeats are on their way at once, and arrive 150 ms apart. I had guessed that a gap is a round trip. Hence the followers' own questions, which cost an idle leader of five voters 40 small answers a second. |
| A debt of 1.5 s | Stalls of 0.4, 0.6 and 0.9 s, a second apart, added up to 1.46 s. The fourth stall ended it, after 5.3 s. |
| Campaigning after the usual wait of up to 375 ms | In 1 of 30 seeds the leader woke between the pre-vote and the vote, and gave the other follower one more entry. The candidate lost, the leader was deposed, and all three waited out their patience. Voters that are known to be prompt now spread over 150 ms, and a candidate that meets a longer log is at once willing to vote. |

With those changes, 480 simulated limps of three and five voters ended 1.7 to 3.9 s after their first stall, with a median of 2.1 s.

## Results

Release 0.6 and this change ran in turn, three times each, on a quiet machine with 32 cores. Five voters, three stores and four reader hosts had a network namespace each, a sync came every second and took 0.02 s, and every read was checked.

| The leader's fault, for 25 s | 0.6 | Now |
|---|---|---|
| Stalls grow from 0.4 to 2 s, 50 ms apart | It stays. Every sync waits, the worst for 3.09 s. | Replaced. Two syncs wait, the worst for 0.60 s. |
| Stalls grow from 0.4 to 4 s, 1 s apart | It stays. Every sync waits, the worst for 4.02 s. | Replaced. Three syncs wait, the worst for 0.86 s. |
| It runs for 25 ms in every 500 | It stays. Every sync takes 0.46 s. | Replaced. Two syncs wait, the worst for 0.50 s. |
| All five voters stall by themselves for 70% of 45 s, up to 1.5 s at a time | One leader throughout | One leader throughout |
| It dies 0.6 s after a follower's cut of 1.9 s; nine times | 11.0 to 11.5 s | 1.6 to 2.1 s |

## A heartbeat from a dead leader

The last row missed its aim of 1.5 s, which the simulation met. Just after the death, the leader's kernel still had a heartbeat that the cut had held up, with 0.65 s left until its next try. The follower's 0.75 s counted from its arrival.
These times are from a busy machine, six runs each:

| The leader dies 0.6 s after a follower's cut | The catalog is away for |
|---|---|
| As above | 1.7 to 1.9 s |
| The same, and a firewall drops what the dead leader's host still sends | 0.8 to 1.3 s |
| **A refused question stays unanswered,** whatever heartbeats arrive | 0.8 to 1.2 s |

A firewall refuses too, so a refusal proves no death. It only keeps the wait running, as a dropped packet always has, and a quorum must still agree.

## Other patterns

These ran once each on a busy machine, where an undisturbed sync took 0.04 s.

| Fault | What happened |
|---|---|
| The leader loses 40% of its packets | Replaced after 3.3 s. Two syncs wait, the worst for 1.9 s. |
| It loses 20% | It stays, and syncs take up to 0.7 s. |
| Its link has 1,000, 300 or 100 kbit/s | At the first no sync waits. At the others it is replaced after 2.8 and 5.8 s, and one sync waits. |
| Its disk slows by degrees to 4 s for a sync | It stays, and no sync waits. |
| It runs for a tenth of every 0.1 or 0.2 s | It stays, since no stall reaches 0.2 s. Syncs take 0.15 to 0.4 s. |
| Each new leader limps in turn | They last 1.9, 3.3, 10.3 and 8.9 s. |
| One follower limps, of three voters or of five with one down | The leader stays, and no sync waits. |
| The leader and a follower limp, of five with one down | It stays, since the prompt voters are no quorum. Syncs take 1 s. |
| The old leader limps on, and six successors are killed | It is never elected. |
| `reshard bench limping-leader`, where the leader also stores, on four cores | The worst syncs of its two limps take 1.5 and 5.0 s, against 0.4 s. Saving takes up to 39 s while that store limps. |

The first questions asked for a voter's status, which I had taken for small. An idle leader of three voters then sent 270 kbit/s, where 0.6 sent 100, and with every voter's link capped at 300 kbit/s, syncs grew to 29 s against at most 3 s.
They are now empty echoes. In three turns on a quiet machine, an idle leader sent 139 to 141 kbit/s against 0.6's 120, and a leader's death after a follower's cut cost 0.9 to 1.2 s in nine tries. The links of 300 kbit/s weren't tried again.

A link that is only thin, and doesn't delay small messages, is not noticed.
