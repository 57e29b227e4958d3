# A credential that couldn't be written set its quota all the same

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`credential issue --quota` with an `--out` in a missing folder exited with 2, which says that nothing has changed. The quota was set, and bound the team's other credentials too.

## Cause

The quota was set before the path was tried.

## Fix

The file is written under a temporary name first, and gets its own once the quota is set. Writing it outright first could leave a credential without its quota.

A tester of this fix found two paths at which only the renaming failed: a missing folder with a slash at its end, and a name that is too long. Those are refused first too.

## Test

`test_a_credential_that_cannot_be_written_sets_no_quota` in `python/tests/test_quotas.py`.

## Cost

None.
