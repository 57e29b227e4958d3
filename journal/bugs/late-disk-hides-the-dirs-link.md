# A late disk that hides the link in `--dir` strands the files

## Found by

A developer by reading, and then an independent tester of the fixes for mounts (both models).

## How it showed

`--dir` was a link to a folder elsewhere, and a disk was mounted over the link. Both stores started again empty, and a pinned version was `NotFound`. The files stayed where the link had led.

## Cause

`Opened::if_hidden` looked only at the real path, which was still in reach, and not at where `--dir` now led. Links named `extents` or `catalog` had the same fault, if the new disk had folders of those names.

## Fix

A node notes each link on the way to its folders, with the mount that holds it. A folder also counts as hidden if its name leads elsewhere and one of those mounts has changed.
If `--dir` leads nowhere, the links are made again on the new disk, and the files stay. If the disk has something in their place, the files move there.

Comparing only where the name leads would be shorter, but would empty a folder whose link an operator has turned on purpose. Nothing moves while the node waits for a covered disk, since the link returns with that.

## Test

`test_a_node_keeps_its_files_when_a_disk_hides_the_link_to_them`, in `python/tests/faults/test_late_disks.py`. The two tests after it cover the cases in which nothing may move.

## Cost

An empty folder on the new disk, in the place of a link, draws the files off the disk that the link led to.
