# `store.close()` returned while an earlier writer's version was unsaved

## Found by

An independent tester of launches (a model).

## How it showed

A pinned version had committed while one holder was paused. The job opened a new writer, published, and closed its store, which
returned at once with that version unsaved and no pin.

## Cause

The later commit took the earlier one's place in the store's list, and knew only its own writer's versions.

## Fix

The store keeps every writer's last commit. A new group makes the old one ask for its versions' outcomes at once, since the
catalog remembers them only for a while. [Closing](../closing.md) has the rule.

## Test

`test_closing_a_store_waits_for_an_earlier_writers_version` and
`test_a_store_still_knows_its_versions_outcomes_after_many_writers`, in `python/tests/test_closing.py`.

## Cost

One request for each version that is not known to be saved when its rank opens again.
