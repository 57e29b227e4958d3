# Ranks in the same call

Superseded by [private-votes](private-votes.md), but for the section on mismatches.

A timeout lets one rank leave a call that another has yet to reach. The first rank's next vote then meets the other's
current one. Four bugs came from that. The options below were argued, and only the chosen ones were built.

## Telling calls apart

| Option | Result |
|---|---|
| Number the calls | A retry after `Timeout` is legal, and has a higher number than the late rank's first try. |
| Name the operation, the model and the vote's place in the call | Needed, but two subscribers of one model look alike. |
| Also name the subscriber by the order in which it was made | One rank may make its subscriber anew, and would then never match again. |
| Number only the open subscribers | When an unclosed one goes depends on the garbage collector, which differs between ranks. |
| Compare that order only if the ranks have missed different numbers of calls | A late rank's call that passed for a retry [hid the offset](bugs/late-rank-stays-a-call-behind.md). |
| **Pair subscribers in their first vote, and compare them always once a vote has counted with unequal misses** | Chosen. Until such a vote, ranks that have missed equally many are in step. |

Nothing tells a retry from the next call of the same kind. So a rank keeps the misses that such a vote forgave as its
*lead*: the most calls by which it may be ahead. From then on, subscribers that were paired apart never match. A new one
takes an old one's place only if the ranks have made different numbers of subscribers, now or before, and those that have
made the most have no lead over another rank.

## After a mismatch

Raising on all ranks is safe, but two ranks that poll two models in turn would stay one call apart for ever. So only the
ranks that have missed fewer calls raise, with the `Timeout` that the others had, and the others vote again. The count
decides only who waits: nobody acts until the names are equal. If the counts are equal and the names aren't, one call
of the largest lead counts as missed. If the leads are equal too, all raise `InvalidArgument`.

## Interruptions

A rank may stop at three points without harm: in its own step, after which it votes no; while it waits in the store,
where it can call the meeting off; and after the call. Everywhere else the handlers of SIGINT, SIGTERM and SIGALRM are
put off. We had thought of Ctrl-C only during staging and writing. It can also come while a rank is blocked in the
collective, and Python then raises it just after the others have counted that rank's yes.

No cancellation reaches a rank inside a collective. Running the collective on a helper thread would let the caller
leave, but the operation would stay queued on a group that the model may share. So under `to_thread` a rank waits in the
store, as one with a timeout does, and gives up learning of a dead peer at once.
