# Ranks an epoch apart committed one version

## Found by

An independent tester of the documented limits (a model).

## How it showed

A rank whose steps restarted with each epoch went on calling `publish` on a closed writer, and reopened in the next epoch. Its
step met another rank's retry, and the version mixed the two epochs.

## Cause

`publish` checked that the writer was open before it noted the step, so the fall went unseen.

## Fix

A closed `Writer` or `Publisher` notes each step that it is offered, and the fall ends the launch.

## Test

`test_steps_that_a_closed_writer_refuses_count_too` in `python/tests/test_succession.py`.

## Cost

None. A rank that makes no call for a whole epoch still can't be caught.
