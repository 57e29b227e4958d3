# A hopeless publish could still delete unarchived versions

## Found by

An independent tester of the core's fixes (a model).

## How it showed

A writer couldn't reach one store, and its publish lacked 140 MB. Eight of another team's versions yielded, which freed 0.3 MB. [A fix](lease-never-yields-while-a-store-is-down.md) had caused that.
With no fault, the same happened if that team opened a writer for each save or archived every second version, or if 103 MB were published on stores of 100 MB.

## Cause

The leader counted the room of the store that the writer couldn't reach. It [saw a shared base](hopeless-publish-deletes-sparse-due-versions.md) only between consecutive publishes of one writer.

## Fix

A rank names the hosts that don't answer it, and their room doesn't count. A third estimate of what versions free still counted a base on which a retained version rested, so the estimate is gone.
[The stores now say what room they would have](../yielding-room.md), and the leader places every lacking copy on trial. Nothing yields unless all have a place.

**Open:** versions must be deleted before the publish can use their room, so it can still fail afterwards:

- A rank is over a minute late, and its part doesn't fit. Waiting longer would let a dead bucket fail the ranks that are on time.
- Another publish takes the room, or the ranks spread their copies over uneven stores worse than the trial did.
- Repair's extent is longer than its version's mean, or a store or rank still runs release 0.5.

## Test

`python/tests/faults/test_yielding.py` runs real nodes, and `crates/proto/tests/proto/room.rs` has the leader's rules. There, `nor_if_one_of_its_ranks_is_a_minute_late` is expected to fail.

## Cost

A publish that finds the stores full has each asked one question. Its ranks wait for each other for up to a minute, where it was 4 s. The trial allows 4% and 20 KiB for each file, a little more than it takes, so a publish that would fill the last 1% may be refused.
