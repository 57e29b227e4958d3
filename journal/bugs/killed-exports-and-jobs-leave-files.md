# Killed exports and jobs left parts, locks and folders

## Found by

Reading the documented limits (a model).

## How it showed

After SIGKILL, an export's uploaded parts stayed in the bucket, and its lock refused every later export. A job's folders
stayed on its hosts.

## Cause

Only the killed process knew its uploads' ids. A bucket can't tell a dead owner of a lock from a paused one.

## Fix

An export notes its uploads and its lock in a file in the runtime folder, which it keeps locked. The next export to that URL
takes a note that isn't locked as proof of death. It aborts the uploads, so that no late request completes one, and then
deletes the lock if that is still the dead export's. Small files go up in parts too, and whoever takes the lock aborts those that are unfinished,
so no killed export's write lands later. `a_killed_exports_late_write_harms_no_export_on_another_machine` shows that.

**What stays open.**

| Leftover | Options that were weighed, and not built |
|---|---|
| The lock, for another machine | A lease lets [a paused export overwrite a later one](paused-export-overwrites-a-later-one.md). Aborting its uploads would fence its weights, but not its deletions. |
| The parts, for another machine | A list of unfinished uploads doesn't say whose they are, or whether they still run. |
| A killed job's folders | They may have the only copies of versions that weren't archived, and one folder alone doesn't show whether they do. [Start the nodes again](../../docs/operations/jobs.md#settings-and-faults) to find out. |
| The stagers' folders, `/var/tmp/reshard-JOB`, on the other hosts of an `inference.sbatch` that loses its first | Each step removes its own folder, unless it is killed first. They hold no saved version, so delete them once the job has ended. |

## Test

`the_next_export_removes_a_killed_ones_parts_and_lock` in `crates/cli/tests/remote/bucket.rs`.
`an_export_on_another_machine_removes_a_killed_ones_parts_and_lock` there is expected to fail.

`test_the_next_job_removes_a_killed_ones_empty_folders` in `python/tests/schedulers/test_finishing.py` is expected to fail.

## Cost

One small local file for each running export.
