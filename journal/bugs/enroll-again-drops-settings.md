# Enrolling a host again dropped its settings

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The guide has operators put `disk`, the HTTPS files and a shared `host_id` in `node.toml`. The upgrade steps and the recipes
then have them run `enroll` again, which dropped those without a word. Two virtual machines on one machine could then hold both copies.

## Cause

`enroll` always wrote the whole file.

## Fix

It reads the file first. The roles and the credential are its own, and it adds any of its other settings only where the
key is missing. All other lines stay, comments included. A file that can't be read stops it.

## Test

`test_enrolling_again_changes_the_roles_and_keeps_the_operators_settings`, in `python/tests/test_deploy.py`.

## Cost

One more ssh call for each host. To return to the defaults, delete the file first.
