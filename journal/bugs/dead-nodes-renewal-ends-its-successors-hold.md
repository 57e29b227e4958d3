# A dead node's late renewal ended its successor's hold

## Found by

A model, as a tester, by reading and then on real processes.

## How it showed

A host was cut off, and its node was killed and restarted. The link came back, and a worker held a version. Then the dead process's last renewal and the end of its lifeline arrived, just before a second cut.
After 30 s the hold ended, and retention deleted the version. That happened on 8 of 22 hosts.

## Cause

A node's processes are one holder, so that the next can disown what the last left. Any renewal replaced the holder's lifeline, so the dead process's became the one that counted, and its end was taken for the live one's death.

## Fix

A node's renewal names its process. When that changes, only lifelines that are opened from then on count, and a dead process opens none. A live one whose lifeline is refused opens another.
A node also takes no hold until the leader has answered one of its renewals. Otherwise the last process's lifeline would still count for that hold, with no late renewal at all.

| Option | Why not |
|---|---|
| Refuse a renewal whose stamp is older than the holder's last | Both processes have the same stamp until the log grows, so the window stays open for one renewal after each hold. |
| Refuse one that is older than the holder's last hold | A distant node that takes holds all the time would never be heard. |
| Never go back to a lifeline that was replaced | The late renewal may be the first to name its lifeline. And a live node names none for a while, when its readers lack it. |
| A new id for each process | [A lease without a claim would stay for an hour](../holds-and-leases.md#proof-of-death). |

A late renewal still counts as one that leaves the successor's holds out. It takes two such, over 20 s apart, to end a hold, and a process has one on its way at a time.

## Test

`a_dead_processs_late_renewal_does_not_end_its_successors_hold` in `crates/leader/tests/leader/holds.rs`.

## Cost

A renewal has one more field, and a hold in a node's first moments may wait for one more round trip. A leader of release 0.7 drops the field, so it gets a new node's renewals in full, where a heartbeat would have repeated them.
A node of release 0.7 has the bug until it is upgraded.
