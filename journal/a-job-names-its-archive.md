# A job names its archive at its start

## The problem

A job with no archive must end well when its voters are silent, and one with an archive must then fail. A command could set an archive that only the voters knew of.
`job watch` listened for that, but [a watch that was cut off missed it](bugs/job-with-its-own-archive-succeeds-unarchived.md), and no rule at the job's end could tell the two cases apart.

## The rule

`job node` starts its node with `--refuse-archives` unless `$RESHARD_JOB_ARCHIVE` is set. Such a leader refuses to give any model an archive, and the error says what to set.
So the script, the driver and each node know from their own environment whether anything must last.

## The options

These were weighed on paper.

| Option | Why not, or why |
|---|---|
| The leader waits until the watch has confirmed an archive | A dead watch would stop the job. |
| An entry in the log closes the cluster to archives | Some command must write it before the job's own begins, and a scheduler's script could leave that out. The nodes would still not know whether to keep their folders. |
| **A flag of the nodes** | It holds from the first moment, and needs no stored format. An operator can still start kept folders again with the variable set, and archive them. |

## What it costs

A job that set its own archive must name it at its start. Another scheduler must give the variable to the nodes too, and not only to `job resume`.
`job watch`, the request `AwaitArchive`, and a process for each job are gone.
