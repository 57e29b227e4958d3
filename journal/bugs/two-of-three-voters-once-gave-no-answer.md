# Two of three voters once gave no answer after a Slurm job lost its first host

## Found by

One run of CI, in `test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so`.

## How it showed

A job of four hosts lost its first, which led the catalog, and its last, about 10 s after its start. `reshard status` then failed on both others for 60 s, so the job was cancelled with its version only in their folders. Nothing was lost.

## Cause

Not known. The script threw the error away, and the nodes' logs went through the lost host. Either the two voters elected no leader, or Slurm had ended their nodes, after which [two of three wait for the third](stall-of-three-voters.md).
The test then passed 87 times in a row on a busy machine. The same loss without Slurm, 0 to 3 s after a publish, gave a leader within 1.3 s in each of 144 runs.

## Fix

None. The script now prints the last error of `reshard status`, which tells those two causes apart.

The second cause can't end a job this way any more: the standby starts such nodes again, and they [now go on with a bare majority](kept-folders-of-a-job-that-lost-a-host-do-not-start.md).
A full table of neighbours was guessed too, but the machines allow 262,144 entries, and had 160. 43 more runs on a loaded machine all passed.
The test now keeps each node's log beside the job's, and a failure prints those, every process and the table's counts.
