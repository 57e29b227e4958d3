# Unknown room counted as enough, and three timers guessed when room would come

## Found by

A design review (a model), which traced why `test_an_import_waits_for_the_room_of_a_version_that_was_just_removed` had failed in CI.

## How it showed

That test failed 7 of 90 runs on a busy machine, with a `TypeError`: a store's `room_bytes` was null. An import and a drain took such a store to have any amount of room.
By reading, a disk that took over four seconds to delete a version gave a false `Full`, and an import counted 50 turns of a loop whatever its timeout.

## Cause

A store's first heartbeat could come before its first count. Files that were being deleted counted as used. And the import, the leader and the writer each waited five seconds for the stores to free what had been removed.

## Fix

- A store counts before it starts its work. Room that is unknown counts as none.
- A file counts as room from when it is freed. A write that needs its bytes waits for the deletion.
- A store names the publishes that it has freed until a count shows their room, which includes the time in which a read holds a file. The leader adds those that have ended and are still in the store's inventory.
- An import waits until no store names a publish that was removed before it looked. The leader puts such publishes in the first round of its question to the stores. If the extent then fits, the writer waits and no lease yields.

| Option | Why not |
|---|---|
| One flag, "this store is freeing something" | A trainer removes a version with each step, so the flag may never clear. No lease would yield, and a hopeless publish would wait for two minutes. |
| Drop the writer's five seconds too | They no longer decide that `Full` is final, which is the leader's word. They are the least time before another reader's lease is made to yield, and cover memory that a put in flight is about to give back. |
| Unknown room makes saving urgent | A silent store does that already, and every election would have. |

## Test

`crates/store/src/chain_tests/room.rs`, and `a_publish_waits_for_the_room_of_a_removed_version_for_as_long_as_a_store_is_freeing_it` in `crates/leader/tests/leader/room.rs`.
The import's test now wakes the stores only once the import has said that it waits, where it slept for 2 s. `a_publish_waits_until_a_lease_is_silent_and_then_for_its_room` asserted the five seconds, and now follows a store's word.

## Cost

One optional field in a heartbeat and in the status. A team's credential isn't told the stores' room, so its imports are still judged only by the stores.
