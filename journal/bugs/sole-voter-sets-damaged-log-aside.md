# The only voter set the cluster's only log aside

## Found by

An independent tester who followed leads from reading the code (a model).

## How it showed

After a force, the survivor's URL still listed the lost voters. When its log was damaged, it moved that aside, said that the others
would send theirs, and waited for ever.

## Cause

It took itself for one of several if either its URL or the last catalog that it had seen named another voter.

## Fix

The catalog that it has seen decides. The URL counts only for a node that has seen none.

## Test

`test_the_only_voter_leaves_its_damaged_log_although_its_url_lists_others` in `python/tests/faults/test_copied_folders.py`.

## Cost

A backup from when a voter was alone, with a damaged log, now stops too, and its error says to move the log aside.
