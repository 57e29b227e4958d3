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

Each follower asks its leader for its status ten times a second. Once an answer or a heartbeat is 0.2 s late, it asks the other voters too, until the leader is heard again.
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

The last row misses its aim of 1.5 s, which the simulation meets. The likely cause, not traced: the kernel sends the heartbeat that the cut held up again 3 s after its first try, which is half a second after the leader's death, and the follower's 0.75 s count from there.
A refused connection would prove the death sooner, but a firewall refuses too.

A link that is only thin, and doesn't delay small messages, is not noticed.
