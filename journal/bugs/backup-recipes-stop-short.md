# Two recipes for backups came to a dead end

## Found by

An independent tester of the operator's tools (a model).

## How it showed

With one of five logs damaged in the backup, the restore overwrote every node and then stopped, naming no host, at every try. And the trial of a sound backup waited for ever if `$RESHARD_URL` named only one of the present voters.

## Cause

The restore needed every voter's log, to choose the newest. The trial's copies have new addresses, and find each other only through the URL.

## Fix

The restore names each log that it can't read, and goes on if three of the five are left: every commit is on three, so the newest of any three has them all. The trial makes its URL from the folders that have a catalog.

## Test

The trials `every_node_is_restored_with_two_damaged_logs_then_the_leader` and `a_backup_is_tried_then_a_disk`, of `scripts/recipes`.

## Cost

None.
