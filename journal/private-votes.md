# Votes pair by name, on a private group

## The problem

A replica's ranks vote before they write. Two bugs outlasted every fix:

- Subscribers of one model were paired by the order in which each rank had made them. A late rank that remade its first
  [passed for the others' second](bugs/restart-passes-for-a-new-subscriber.md), since the ballots were those of a correct program.
- Votes ran on the job's own process group, where nobody may leave a collective. So [a timeout was ignored](bugs/timeout-ignored-inside-a-collective.md) if a rank stopped at the wrong moment.
  Under NCCL, by reading, a vote could also deadlock with a request on the same stream, and a rank that gave up left kernels spinning.

## Names

A ballot now has the subscriber's name. Only a model's first subscriber on a group may go without one. A remade subscriber needs one too, since nothing tells it from a second.
A name is free again once its subscriber is closed or unreachable. We run the collector before refusing, so that all ranks give the same answer.
Since every replica may now call its second subscriber `reference`, the list of readers tells groups apart by a random id, and no longer by name alone.

The count of missed calls stays, and only decides who waits after a mismatch. One case got worse: if retries hide who is behind and the others go on to a subscriber
that the late rank has yet to make, all now raise `InvalidArgument`. The number of subscribers made used to break that tie.

## The group

These options were argued, and only the last was built.

| Option | Verdict |
|---|---|
| Vote in the group's key-value store | A store's call has no timeout of its own, and the store is often in rank 0, which may be the rank that stopped. Nobody notices a death. |
| Private gloo group, broken by each timeout and rebuilt | A closed connection then means either "gave up" or "died", and only the store could say which. A replica that polls beside a late rank would reconnect every 2 s. |
| **Private gloo group, driven by a thread that the caller may leave** | Nothing breaks, so nothing is rebuilt, and a closed connection is always a death. After connecting, the store is never used. |

A round has three collectives: arrival, roll call and ballots. A caller that leaves before its ballot is sent knows that nobody acts. The roll call is there because a rank's arrival may be
hours old. Without it, the others would send their ballots to a rank that is busy elsewhere, and be in doubt for no reason. A vote used to take four collectives and several calls to the store.
We haven't timed either.

If the roll call finds a caller gone, the others wait for its next call, which is right for a retry. But a rank without a timeout would then hang while the one that gave up
goes on to the job's next collective. So the roll has each caller's waiting time or absence, and ranks that waited together for over a second give up together. That decides only who waits, never who writes.

What went wrong or needed care:

- At first a rank that gave up while the group was still connecting never came to a roll call, and the others waited on. Its thread now owes one round to every caller.
- gloo's destructor waits for queued collectives, and a daemon thread that returns from torch while Python exits aborts the process. So the thread ends with the job's group or at exit. It first lets
  a receive time out, which makes gloo close its connections.
- torchrun keeps its store across restarts, so the ranks first agree on a prefix that no dead rank has used.
- gloo listens at the host name's address, which on Debian is loopback. A job that only uses NCCL has never had to mend that. Its ranks listen where they reach the store from, and those on the store's host listen where
  the others reach it. This has run only on loopback addresses.

The cost is a connection between each pair of ranks, as for any gloo group, and a few threads. With thousands of ranks, the first call will take longer. That is not measured.

## A lost outcome

If the last collective ends on some ranks and fails on others, no further message settles it. We had a decision in the store, and a referee on the last rank in case the store died:
150 lines, a listening port, and still a gap. Both are deleted. A rank that has sent its ballot and hears no outcome raises, and has no version, so the replica is listed with none.
