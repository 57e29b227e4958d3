# A pushed version was skipped while the trainer ran

## Found by

An independent tester of the operator's tools (a model).

## How it showed

With a bucket that was slower than the trainer, five pushes of five failed: their versions were skipped, while others went up.

## Cause

The bound on waiting versions skipped the second oldest, whether or not somebody had pushed it. Each version becomes the second oldest in its turn.

## Fix

Pushed versions have a bound of their own, so only later pushes displace one. With no bound, a dead bucket and a loop of pushes would fill the disks.

A cancelled Slurm job also goes on archiving after a `job finish --keep-open` has met a skipped version.

## Test

`only_later_pushes_displace_a_pushed_version` in `crates/proto/tests/proto/archives.rs`.

## Cost

Up to 7 more versions may wait. They yield their room to a publish, as the others do.
