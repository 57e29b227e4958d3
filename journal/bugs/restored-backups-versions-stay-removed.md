# A push succeeded for a version that no job would resume

## Found by

An independent tester of the operator's tools (a model).

## How it showed

An operator removed the newest version by mistake, got it back from a backup, and pushed it. `push` said "Version 3 is archived", and the next job started from version 2.

## Cause

The old cluster had marked the version as removed in the bucket, and the restored one knew nothing of that. No push looked for a mark.

## Fix

When a store has written a checked manifest, it looks for the marks of that version and of its origin. If there is one, a push fails, and names `revert`. That also covers a force on an old backup, and a removal by a job that had restored the version.
A mere copy is exempt, so a job that only reads still ends well.

The push can't be made to succeed. The version may as well have been removed on purpose, and have come back only because the backup is older. `job finish` would then hand it to the next job. These were weighed too:

| Option | Why not |
|---|---|
| The push deletes the marks | A store that stalls could delete the mark of a later `rm`. |
| The new manifest names no origin | The records of pins name a version by its origin, so its pins would stay on the marked one. After a force the series is the same, and there is no origin to drop. |

## Test

`a_push_fails_if_the_archive_has_the_version_as_removed` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

Two to four more requests to the bucket for each archived version. A store's answer has one more optional field.
