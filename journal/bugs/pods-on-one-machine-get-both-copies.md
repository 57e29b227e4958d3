# Two pods on one machine could get both copies

## Found by

The documents admitted it.

## Cause

A job gives each node its address as its host id, so that a job on one machine can publish at all. Two of Ray's pods on one machine were so two hosts, and that machine's crash could lose saved versions.

## Fix

A job's node takes its kernel's id as its rack, unless `$RESHARD_RACK` names one. Copies then go to different machines, and a version is acknowledged only once they are there. A job with one machine works as before.

| Option | Why not |
|---|---|
| The kernel's id as the host id | A job on one machine could no longer publish. |
| The same for virtual machines | A guest has its own kernel, and a hypervisor tells it nothing of the machine or of its neighbours. Two guests on one machine and two on two machines can read exactly the same. Only their operator can name the host or the rack. |

## Test

`test_a_jobs_nodes_on_one_machine_are_one_rack_and_still_save` in `python/tests/schedulers/test_finishing.py`. It has one kernel, so the racks' own tests stand for a second machine.

## Cost

A machine with most of a job's pods leaves the others more than their share of copies. If a job has two machines and loses one, its versions commit but aren't acknowledged.
