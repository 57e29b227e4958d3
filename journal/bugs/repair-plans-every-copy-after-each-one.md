# Repair plans every waiting copy after each one

## Found by

The first run of `target-counts` with 30,720 extents, on [64 machines](../the-target.md#the-counts-in-release-07).

## How it showed

Sparse syncs took 24 to 62 s, while the reader hosts' cores were mostly idle. The leader's task was busy for 10 to 50 s at a time, so holds and heartbeats waited. It once gave up its own proposal after 20 s.

## Cause

A store that is a little late gets a stand-in, and then has a gap in each of its 480 extents. It fills 16 at a time. After each one, repair planned all the waiting copies again,
and each plan walked over the 128 stores three times before it found that its store was still busy. A few late stores made that some billion steps. With 32 stores and 4,352 extents it had been too small to see.

## Fix

A plan that must wait now looks at one or two stores. After each copy the list is gone through only until that copy's store is full again, and only for 4,096 looks in one tick. The next tick takes up the rest.

| Tried first | Result |
|---|---|
| Passing over the gaps of a busy store | The other kinds of copy were as slow as before, and a sync still took 24 s. |
| Leaving every list of over 64 entries to the next tick | Syncs took 6 s, but a returning store in the simulation was too slow for its test. |
| Whole passes, up to the 4,096 looks | A tester found that refilling a store with 7,200 tiny extents took 171 s in place of 55, at two copies in a tick. |

## Tests

`filling_a_late_stores_gaps_takes_the_leader_a_few_looks_at_each_in_a_tick`, in `crates/leader/tests/leader/stand_ins.rs`.
