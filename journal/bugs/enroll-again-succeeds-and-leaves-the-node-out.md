# `enroll` succeeded though its node stayed out

## Found by

An independent tester of the operator's recipes (a model).

## How it showed

A removed voter was enrolled again with a new folder. The script exited with 0 in silence, and the node waited for `reshard
format`.

## Cause

A host whose settings had a role is never formatted, since its disk may only be unmounted. The script then ended without a look at
the node.

## Fix

It waits until `reshard status` lists the node as up, and otherwise fails and names `reshard format`. If the cluster doesn't
answer, as before most voters are enrolled, it says what to check.

## Test

`test_enrolling_again_changes_the_roles_and_keeps_the_operators_settings` in `python/tests/test_deploy.py`.

## Cost

The failure takes two minutes.
