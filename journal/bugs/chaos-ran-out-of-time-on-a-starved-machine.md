# A run of chaos ran out of time on a starved machine

## Found by

A full run of the checks, beside other work that kept the load near 150 on 32 cores.

## How it showed

`faults_between_commit_and_saving_lose_nothing` reported "after 90 s, version 53 of chaos-policy is still unsaved".

## Cause

The record shows that version 53 was committed 91.8 s into the recovery, and saved 0.6 s later. The earlier conditions of the recovery had used up its time, and the report names the last one.
Meanwhile a store was mending the files that had been damaged, at one to three seconds for each, and several nodes reached no leader for 20 s. We put both down to the load, which isn't proven.

## Fix

None. The limit stays as it is. The test passed in the next run, at a load of about 50.

## Test

That one.

## Cost

None.
