# A reader that joined late keeps a rolled-back frozen part

## Open

A tester (a model) found it while testing [the fix for rollbacks](rollback-keeps-a-later-versions-frozen-part.md).

Version 1 leaves a tower out as frozen, and version 2 trains it. A worker starts, and takes version 2. The run is reverted to version 1, and its trainer publishes the next version before the worker fetches again.
The worker takes that one, and keeps version 2's tower. So does one that is opened on version 2's weights with `assume=`, even if it takes the revert itself.

Such a reader has never had the frozen values, so it has no sums of them. It sees a whole version and then a frozen one, which is also how an empty reader starts.

| Option | Outcome |
|---|---|
| Look for a revert among the skipped versions | Not built. Retention may have dropped it, and a removal leaves no version at all. |
| Count an assumed version as written | A wrong guess would be refused, and it must cost only time. |
| Have the version carry the frozen part's digests | The trainer may not have that part. |

After a rollback past a change to a frozen part, start anew the readers that joined since that change.

`test_a_reader_that_joined_at_the_bad_version_notices_a_rollback_that_it_skips` in `python/tests/torch_sync/test_frozen.py` is expected to fail.
