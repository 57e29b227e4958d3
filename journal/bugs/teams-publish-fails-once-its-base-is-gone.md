# A team's publish failed once its base was gone

## Found by

An independent tester of launches (a model).

## How it showed

After a rollback, the first publish with a credential for some models raised `NotFound`.

## Cause

A store checks that a delta's base belongs to the team. Once the catalog had forgotten the base's group, it answered `NotFound`,
and the writer went whole only after `InvalidArgument`.

## Fix

The writer sends the extent whole after either.

## Test

`test_a_teams_publish_goes_whole_once_its_base_is_forgotten` in `python/tests/test_reverting.py`.

## Cost

None.
