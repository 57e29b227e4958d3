# A new cluster took an old one's extent files for its own

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The nodes' folders were cleared except for `extents/`, as happens when that is a link or a disk of its own, and a new cluster was made. Seven of eight publishes failed with `Conflict`, as "this store has other bytes", while `status --check` passed. By reading, the new cluster also frees those old files whose publishes it has ended.

## Cause

Only `node.json` named the cluster, and every cluster numbers its publishes from 1.

## Fix

An extent file's name starts with its cluster's id. A store stops at its start if the files name other clusters and never its own.

A marker file was considered. A name needs no write, can't be left behind by a copy of the files, and goes with the last of them.

Files that an earlier release wrote name no cluster, and are still taken.

## Test

`test_a_store_is_refused_the_extents_of_another_cluster`, in `python/tests/faults/test_foreign_extents.py`.

## Cost

One more listing of the folder at a start. The format stays, since every release reads files of any name.
