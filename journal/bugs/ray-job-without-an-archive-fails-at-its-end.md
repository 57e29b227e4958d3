# A job with no archive fails at its end if no voter answers

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

All of the workers' nodes were killed. Ray's block raised `Unavailable` after its work was done.

## Cause

`job finish` connects before the branch that exits with 10, and that branch takes only `Timeout`.

## Fix

Open, and not tried. That branch should cover the connection and `Unavailable` too. Ray's block can't simply ignore the error, since it would also hide the failure of an archive that the job has set itself.

## Test

None yet.

## Cost

The job fails though its work is done. No folder is deleted.
