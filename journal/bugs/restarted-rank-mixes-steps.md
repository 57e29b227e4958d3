# A rank that was restarted alone committed its old step with a survivor's

## Found by

An independent tester of the catalog (a model).

## How it showed

A survivor heard of a rank's death from its launcher, closed its writer and opened another. The new process had loaded
step 3. Without `step`, steps 6 and 4 became one version.

## Cause

Ranks were only suspected of being apart if one had had an error from its writer.

## Fix

Such a publish is [refused](left-out-publish-mixes-steps.md). With steps the two were already safe, but lost a group
to learn that they differed. Now a group of one run in which some ranks have a past and others have none levels its
ranks first.

## Test

`test_a_restarted_rank_catches_up_with_a_survivor_that_saw_no_error` in `python/tests/test_recovery.py`.

## Cost

One round trip in the first publish of such a group.
