# A wait takes a minute after shared arrays are mended

## Found by

An independent tester of the readers' fixes (a model).

## How it showed

Two readers' shared arrays held a mix, which one of them mended 3 s into a `wait_applied` for the other. Both had the version then, but the wait returned after 60 s. No release had this bug.

## Cause

The leader gave a wait up to 60 s for slow sums, and kept that limit when it dropped the roll call. So it called no new one, and the reader didn't sum again.

## Fix

[The sums for roll calls were undone](killed-reader-leaves-shared-arrays-mixed.md#an-attempt-that-was-undone), and the leader's longer limit with them.

## Test

None of its own, since the code is gone. The tester's wait now ends at once, even before the arrays are mended, which is the older bug.

## Cost

The list of readers again misses another process's write to shared arrays.
