# A restore labelled the mount point of an absent disk, and stranded that disk

## Found by

An independent check of the labels and of recovery (a model), by reading `relabel` and then trying it on five nodes.

## How it showed

`reshard restore --join` ran on two stores whose `extents/` disks weren't mounted yet. It succeeded. Once the disks were mounted, both
stores exited with "belongs to another cluster". A second `--join` reported success and did nothing, and `format --restored` refused.
No command could give those files to the new cluster, so every version was unreadable.

## Cause

The restore labelled all three parts, whatever they held, although only `reshard format` may label an empty one. It then took the
folder's own label to mean that the whole folder was done. It also renamed the files of a third cluster, which the new one would free.

## Fix

Extents with neither a label nor files get no label, so the store waits. `--join` can be repeated, on the founder's folder too, and takes
extents that have come since. Both steps refuse the files of a third cluster.

Refusing a folder with an absent part was the other option. It would have left no way on for a founder whose extents are gone for good,
other than formatting them in the old cluster first, which strands a late disk just the same.

The test is `test_a_store_whose_extents_come_after_the_restore_waits_and_joins_with_them`.
