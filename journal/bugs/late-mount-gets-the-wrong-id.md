# A disk that was mounted late got another node's id

## Found by

An independent tester who followed leads from reading the code (a model). A second tester (a model) showed that it still happened at a
process's first heartbeat, after a first fix had made the node save less often.

## How it showed

A voter started on its empty mount point, and took a new id. The disk was then mounted under it. Before it noticed, it saved its
revocations, and so wrote its own `node.json` over the disk's. The voter never started again, since its log belonged to another id.

## Cause

The record was written by its path.

## Fix

A save checks that the path still names the folder that the node has locked, at its start and again before the rename. A mount after
that last check hides the draft, so the rename fails.

`seen`, `readers` and `log.progress` are still written by path. What a stand-in writes there is true of the same cluster, and a figure
in `log.progress` is used only if the log has that entry.

## Test

`a_folder_that_takes_the_place_of_the_open_one_keeps_its_record`, in `crates/node/src/folder.rs`.

## Cost

Two more `stat` calls for each save.
