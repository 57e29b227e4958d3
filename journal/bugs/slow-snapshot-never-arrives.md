# A snapshot that took over 120 s never arrived

## Found by

Two independent testers (models), one of whom tried set-ups from the field.

## How it showed

Over a link that needed 140 s for the catalog, the leader began again from the first byte every 120 s, and the voter never caught up.

## Cause

Every call between voters ended after 120 s, even while its bytes flowed.

## Fix

Messages with entries or a snapshot have no limit of their own. The connection still gives up after 4 s without progress.

A test of the log's length failed after an unrelated shift in timing, and showed that openraft doubles a single back-off value up to 1
s, and purges nothing meanwhile. The back-off is now constant, as was meant. So that a dead voter doesn't cost a copy of the catalog
ten times a second, the leader asks for its status before it sends a snapshot.

## Test

`a_snapshot_may_take_any_time_to_arrive`, in the voter simulation.

## Cost

One round trip before each snapshot.
