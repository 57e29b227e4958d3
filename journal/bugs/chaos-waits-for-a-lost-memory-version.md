# Chaos waited for a version in memory that was lost

## Found by

`chaos --seed 101`, twice.

## How it showed

After all nodes had lost power, some extents never got their two copies back, and the run ended as a stall.

## Cause

The version was of the model with memory durability, which such a fault may take. Retention would have deleted it, but a
reader without a node had died with the leader, and its hold lasts for an hour. The status rightly named the version as
unreadable for all that time. The mistake was chaos's, which expected every such version to go by itself.

## Fix

Chaos runs `release` for that one model, and only while a lost version of it has such a silent hold, and none of its listed versions that were due on the disks is lost. It still demands two
copies of everything afterwards.

## Test

`chaos --seed 101 --seconds 150`, which doesn't replay exactly.

## Cost

None.
