# Why readers began late

## The question for 96 machines

In the real job at 2%, reader hosts were idle for the first 0.5 s of a sync, and then needed their links for a second. So staging ended long after the commit.
The leader shares four full cores with a trainer's compare, and gets up to 2,500 early receipts a second. Is its queue the cause, and does it help more to space the receipts,
to raise the leader's priority or to lower the compare's? One machine can't tell: it has no link that costs processor time, and 256 writers of 17 extents don't fit in it.
