# A sole voter's disk takes the catalog with it

## Found by

The documents admitted it.

## How it showed

The only voter came back with an empty disk. Both stores had every byte, and no version could be read.

## Cause

The catalog was on that disk alone.

## Fix

None is possible with one voter. The stores' files [don't make a catalog](force-lacks-what-its-survivor-missed.md), and a node that takes each entry before it is acknowledged is a second voter.
The empty voter founds nothing, so no answer is wrong and no file is freed.

## Test

The expected failure `test_a_version_outlives_the_only_voters_disk`.

## Cost

None.

## Since then

The loss has no fix, but nobody had chosen it: `init` took one voter without a word, and `status` said healthy. Since 0.7, `init` refuses fewer than three without `--few-voters`, and `status` has a line that names the risk.

At first that line failed no check, and `up`, `job`, `restore` and the Helm chart took no flag. So a cluster could stay at one voter after a force, with every check passing.
Now each of those refuses to found a cluster with fewer than three voters unless it is asked to, and `status --check` fails with fewer than three unless it has the flag too, or the URL lists no more.

The URL stands for the founder's choice. A note in the catalog would have needed a feature level, and clusters that were founded with the flag would have failed their check after the upgrade. A job of two hosts now needs `RESHARD_FEW_VOTERS=1`.

`testing/system/tests/commands/deploy.rs` tests the refusal and the line. `test_without_the_only_voters_disk_nothing_is_answered_and_no_file_is_freed` has replaced the expected failure.
