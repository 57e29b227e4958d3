# The caller says whom to wait for

## The problem

`wait_applied` without `count` meant "all readers", and so needed a complete list. Five open bugs came from that, in two directions. Three let a wait pass over a live
reader: [after an hour of silence](bugs/paused-reader-leaves-the-list.md), [after a restart of all voters](bugs/stale-census.md) and
[after a force](bugs/force-loses-a-paused-reader.md). Two let dead readers hold every wait up for an hour ([one](bugs/dead-readers-hold-waits.md),
[two](bugs/rolling-restart-leaves-dead-readers.md)), and [a revoked reader](bugs/revoked-reader-stays-listed.md) was a third. Each fix for one direction had made the other worse.
None of the six touched a wait with `count`, which rests only on answers to a roll call.

## Options

| Option | Verdict |
|---|---|
| Put openings and closings in the log | It ends the three wrong answers but for the hour. The dead would stay until an operator came. |
| More signs of death | The list already had a replication protocol of its own, claims that outlived a node, and a last report from a node that stops. A host that vanishes gives no sign. |
| Default `count` to the length of the list | The same guess under another name. |
| **Require `count` or `names`** | The job knows its workers, and reshard can't. The list becomes a hint that may be wrong either way at no cost. |

That deleted the voters' copies, their inheritance by a new leader, the claims of listed readers, a new leader's 8 s without answers, and an opening's 8 s wait.

## Smaller choices

- **A timeout calls the roll too.** The roll used to be called only once the reports looked sufficient. `Timeout.confirmed` would then have been made of old reports, and a trainer would
  sample from a worker that was cut off. So each call to the leader that runs out ends with a roll call, which lasts until all that seem to have the version have answered, or 0.5 s.
  If the catalog has been silent for the wait's last seconds, nobody has confirmed.
- **A name stands for one reader.** Names needn't be unique. Waiting for every listed reader of a name would take the answer from the list again, and a dead namesake would hold up its successor.
  So a name that is given twice needs two readers.
- **`count` with `names`** is a quorum of those names. `match` with `names` has no use, and is refused.
- **An opening still waits up to 1 s to be listed.** Nothing depends on that. But a script that opens a reader and then prints the list would otherwise race its own report.
- **Lifelines stay** for processes without a node. They exist for holds anyway, and take a killed worker off the list at once.
