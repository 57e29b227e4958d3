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

After a minute the leader used to go by the ranks that had asked, since the others would have failed after two. But no publish commits before its last rank, so waiting costs nothing.
Now nothing yields until every rank has asked or closed, and the leader tells the early ones that this wait doesn't count.

**Open:** versions must be deleted before the publish can use their room, so it can still fail afterwards:

- A store that was away comes back without room for a copy that the acknowledgement needs. Waiting for it would let a lost rack and a dead bucket stop the trainer.
- Another publish takes the room, or the ranks spread their copies over uneven stores worse than the trial did. The stores would have to reserve room for each copy.
- A stored delta that repair must copy is longer than its version's share suggests, or a store or rank still runs release 0.5.

**The first case has no fix within the promises.** While the store is away, the leader can't tell a run in which it comes back with room from one in which it doesn't, and must act alike in both.
If it keeps the versions, a dead bucket and a lost store stop the trainer in the first run. If it deletes them, that was in vain in the second. The room that the store last reported doesn't settle it: the store may come back wiped, or with another `--disk`.
Going by that report would also refuse publishes whenever a full rack is down, which [had to be undone for leases](full-rack-and-a-silent-lease-stop-the-trainer.md) when the rack was up. The versions themselves can't be kept until the outcome is known, since the publish needs their room.

The second case could be fixed, and no fix was built. Every store would have to keep room for named copies across its own restart and an election, and ranks would have to put each copy where the trial did. A reservation for a rank that dies would then refuse others.

## Test

`python/tests/faults/test_yielding.py` runs real nodes, and `crates/proto/tests/proto/room.rs` has the leader's rules, with `nothing_yields_until_a_rank_that_is_minutes_late_has_asked`. There, `versions_stay_if_a_store_that_is_away_comes_back_without_room` is expected to fail.

## Cost

A publish that finds the stores full has each asked one question. Its ranks wait for each other without a limit, as they do for a commit, and the protocol has one more answer. The trial allows 4% and 20 KiB for each file, a little more than it takes, so a publish that would fill the last 1% may be refused.

## Since then

Fixed in 0.7, by changing the promise: [no publish takes the room of a version that waits for a bucket](../a-backlog-keeps-its-room.md). `test_due_versions_yield_neither_to_a_publish_nor_to_an_import` shows it, and the tests of the old rule are deleted.
