# The pins that a force gave by itself overwrote the archive's

## Found by

An independent tester of the last fixes (a model). Its second script, `force_with_a_waiting_move_rewrites_the_record`, had the same cause.

## How it showed

A force's survivor had stopped while a publish with `pin=` was unsaved, or while a move was read back. Nobody touched the forced cluster.
The next job still got the survivor's old pins, in place of those that `archive wait` had confirmed.

## Cause

The force gives such a version an `in-doubt` pin. That counted as the cluster's [first change of a pin](force-erases-archived-pins.md), which sets all pins anew.
If it came before the force had been noted, it took the number of a lost change, and so that record's key in the bucket.

## Fix

From the first moment of a force, the record changes only for [a pin that waited for an upload](force-keeps-a-waiting-pin-out-of-the-archive.md). Only a caller's `pin` or `unpin`, or the archiving of a new version, ends that, and the record then catches up.

## Test

`the_pins_that_a_force_gives_by_itself_leave_the_record_alone` in `crates/proto/tests/proto/archives.rs`.

## Cost

`in-doubt` pins reach the archive only once the cluster goes on.
