# A copy of a running voter was refused as damaged

## Found by

A lead from reading the code, reproduced in a unit test.

## How it showed

A log that was copied while its voter committed could not be opened: it held fewer commits than had been synced, or its tail had a gap. A cluster's
only voter could then neither start from that backup nor be forced.

## Cause

The log is three files, and a copy has each from another moment. `log.mark` or `log.tail` could be ahead of the database, which is how damage looks.

## Fix

[A copy](../knowing-a-copy.md) is taken for an old disk in any case. So its mark is ignored, and its tail ends at the first gap. The tail is emptied before
the next commit, or its later blocks would come to follow on.

## Test

`a_copy_of_a_running_voter_opens_with_its_first_commits_whichever_file_is_copied_last`.

## Cost

Damage to a backup's last commits passes for an earlier backup. A database that was rewritten while it was being read is still refused, so the guide stops the node first.
