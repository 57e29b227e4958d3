# Pins have a record of their own

## The problem

Pins lived in [the newest manifest](archive-descent.md#a-version-goes-by-its-origin), which was written again at each change. A resume had to work out which manifest
had been written last, and each way of getting that wrong got a patch. No patch could help a job that [had no version left](bugs/rm-of-the-resumed-version-undoes-the-pins.md).

## The rule

**A job gets the last pins of the cluster that committed its version, with the changes of every job that began once that version was archived.**
It is the same rule for the newest version, for an id, and after a removal.

Each series numbers its changes, and uploads its pins as a new object whenever they have changed. The record also says how far its job had read each other series.
A change replaces those that its job had read. Two that differ, where neither job had read the other's, are a `Conflict`, which an id settles.

| Case | What follows |
|---|---|
| A series is deleted | A job that took all pins repeats the changes that it inherited, so it speaks for that series. |
| A pin is on a later version than the resumed one | It is where each series' last record from that version's time has it. |
| Another job has pinned [a version whose number the run has used again](bugs/pin-on-an-abandoned-run-renumbers-the-next-job.md) | That change doesn't count. |
| A pin is on a version that isn't uploaded yet | The record has it on the last archived version that had it. |
| A job leaves pins out, with `--newest-only` or an id | That is no change. It counts only for the versions that this job commits. |
| A job sets an inherited pin where it is | That is [its own change](bugs/pin-moved-back-from-an-id-is-dropped.md). |
| A majority is forced | [Every pin is a new change](bugs/force-rewinds-the-archives-record-of-pins.md), above all that were lost, but [only once the cluster goes on](bugs/force-erases-archived-pins.md). From 0.7 on, [an operator says when](a-force-stops-the-archives.md). |
| No record follows a manifest, as in release 0.5 or after a kill | The manifest's own list counts. |

## A record speaks for its lineage

A record at first named only the version that its job had resumed, and spoke only for that series. So [a removal that led back to an earlier series](bugs/pin-is-lost-after-deleted-series-and-rm.md) lost what it had inherited.

| Which versions does a record speak for? | Why not, or why |
|---|---|
| All that its job had seen | A job has seen the runs that it passed over, and would take their pins away. |
| Those of which its series has a copy | It mends the pin that was lost. A pin that a deleted series removed would still come back, since no copy is made of an unpinned version. |
| All, if each change carries what its author had read | No record would need to speak for another. But each pin would have a list of series, and unpins could never be forgotten. |
| **Those through which its pins have come down** | Each job adds its version to the list of the cluster that committed it. Only this was built. |

## The options

I weighed these on paper, and built only the last.

| Option | Why not, or why |
|---|---|
| The last record wins | An evaluation would undo a pin that the trainer set meanwhile. |
| Merge all series, whatever the version | A run that an operator has passed over would still move `last`. |
| Compare each job's pins with those at its start | Values alone don't order two changes once the series between them is deleted. |
| One record for each series, replaced conditionally | A start from an older id needs the pins from that version's time. |
| **Numbered records that are never replaced** | A late write does no harm, and no clock decides. |

## What it costs

- One more object, request and log entry for each change of pins, in the background. Changes during an upload share a record. Records and versions take turns.
- A resume reads one record of each series. A damaged one that may count stops it, and the error names the object to delete.
- The catalog keeps each pin of an archived model twice, and the last 1,024 unpins.
