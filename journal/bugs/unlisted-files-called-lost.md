# A version was called lost while its stores couldn't list their files

## Found by

An independent tester (a model), by reading the code. A developer then showed it on real nodes.

## How it showed

Both holders restarted while listing `extents/` gave `EIO`. A read failed with `NotFound`, as "version 1 is lost", although every file was sound and counted again once the error had passed.

## Cause

The store went on with the files that it had seen, and its inventory didn't say that there might be more.

## Fix

An inventory says whether it `is_partial`. While any running store's is, the leader calls nothing lost: reads and reverts wait, and the status counts extents without a copy as unknown. That goes for any store, since one with a new id may have a holder's disk.

A single file that can't be opened still counts as damaged.

## Test

`test_a_version_is_not_called_lost_while_its_holders_cannot_list_their_files`, in `python/tests/faults/test_unlisted_folders.py`.

## Cost

One more field in protocol 5. While a store's folder stays damaged, a read of a version that really is lost ends in `Timeout`, and not in `NotFound`.
