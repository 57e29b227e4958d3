# A follower had a version before it had that update's figures

## Found by

`test_fleet_parallel.py`, once, on an overloaded machine.

## How it showed

`follower.wait(2)` returned, and `status().last_update` was still `None`.

## Cause

By reading: the follower also polls its engine, and a poll's answer can overtake the answer to the load.

## Fix

A poll doesn't move the version while a load's answer is awaited. If the engine is silent for 10 s and then finishes its load, there are still no figures, and we can't rule out that this happened here.

## Test

`test_a_version_has_its_figures_though_a_poll_overtakes_the_answer_to_its_load` in `python/tests/test_following.py`. Its engine keeps back the answer to the load until the follower has polled twice more.
