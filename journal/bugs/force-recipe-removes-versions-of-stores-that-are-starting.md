# The recipe for a lost majority removed versions whose stores were still starting

## Found by

A tester of the operator's tools (a model).

## How it showed

Two stores with slow disks took 38 s to start. After 12 s `status` called all five versions unreadable, and the recipe removed them, with a pinned one.

## Cause

A store reports only once it has read its folder, so the leader can't tell it from a dead one.

## Fix

Such a store listens from its first moment. So before `reshard status` says `unreadable`, it connects to each silent store. If one accepts, it says `unknown`, and to remove nothing. The recipe also waits until each store is listed as up, which covers a host that is still booting.

A heartbeat during the start was weighed. Heartbeats also register a store, end its announced restart and vouch for a log, and a leader of 0.7.0 would have done all that too early.
To say `unknown` until every absent holder is replaced would never name a version whose hosts are gone for good.

## Test

`test_a_version_is_unreadable_once_both_its_stores_are_dead_and_unknown_while_one_starts` in `python/tests/faults/test_check.py`.

## Cost

`status` takes up to 2 s longer while an extent has no copy. The page and the metrics don't look, so their alarm comes as soon as before.
