# An old wheel in `dist` breaks the install

## Found by

An independent tester of the operator's recipes (a model), by reading.

## How it showed

With wheels of two releases in `dist`, the setup guide's `pip download -d dist dist/*.whl` fails with `ResolutionImpossible`. An upgrade from the same checkout has both.

## Cause

`scripts/wheel` only added to the folder.

## Fix

It first moves reshard's wheels from `dist` to `dist/old`, where they remain for going back. It moves nothing in a folder that the caller names.

## Test

`test_a_new_wheel_is_the_only_one_of_reshard_in_dist` in `python/tests/test_deploy.py`.

## Cost

None.
