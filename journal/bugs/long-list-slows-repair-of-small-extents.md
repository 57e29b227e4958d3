# A long list slows the repair of small extents

## Found by

An independent tester of [the bound on repair's looks](repair-plans-every-copy-after-each-one.md).

## How it showed

One of four stores lost the files of its 7,200 extents of 1 KiB. It had them back after 171 s, and another store after 160 s. Before the bound, that took 55 and 48 s.
The slower runs had a debug build, but the leader was mostly idle, and the store made a steady 36 copies a second. Nothing stalled.

## Cause

Once a tick's looks were used up, a copy that ended was followed by another only at the next tick. With 4,096 copies waiting, one pass used them up. A store makes two whole copies at a time, so it then made at most 40 a second.
That is 1.3 GB/s of full extents, so it showed only where they are small.

## Fix

The pass after a copy stops once that copy's store is full again. That alone gave 104 and 98 s, since the tick's own pass still used up the looks. It no longer counts, and the refills take 22 and 12 s.
The machine was quieter by then: the tree from before the bound took 31 and 25 s.

## Test

`filling_a_late_stores_gaps_takes_the_leader_a_few_looks_at_each_in_a_tick`. It has 8,000 gaps, since 2,000 left the tick's pass within the limit.
