# `enroll voter` succeeded for a host that would never vote

## Found by

An independent tester of the operator's recipes (a model).

## How it showed

A removed voter was enrolled as a voter again, with its old folder. The script exited with 0, and the host only stored.

## Cause

The script waited until `reshard status` listed the node as up, in any role.

## Fix

It waits until the node is a voter or a learner, and otherwise fails and says that a removed voter needs a new folder.

A store that is running becomes a voter only at its restart. The script can't do that, since it runs for many hosts at once. There it still exits with 0, and says to restart the service and to check the role.

## Test

`test_enrolling_again_changes_the_roles_and_keeps_the_operators_settings` in `python/tests/test_deploy.py`.

## Cost

The failure takes two minutes. Enrolling a running store as a voter twice, with no restart between, now fails the second time.
