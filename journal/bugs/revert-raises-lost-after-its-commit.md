# No page said that `revert` can raise `Lost` after its commit

## Found by

A checker of recorded calls (a model), which took the error to mean that nothing was committed.

## Cause

A revert commits, and then waits for its copies to be in two racks. If their one rack is lost meanwhile, it raises `Lost` for its new number. The documents said so only of a publish.

## Fix

The guarantees, the guide to recovery and the docstrings say it. Waiting before the commit would keep an operator from rolling back while a rack is away.

## Test

`test_a_revert_raises_lost_after_its_commit_if_its_rack_is_lost_before_another_has_a_copy` in `python/tests/faults/test_lost_versions.py`.
