# A server that said `NotImplemented` with the status 400 took no archive

## Found by

An independent tester of the archive's rules (a model), on real nodes and SeaweedFS.

## How it showed

A proxy answered each conditional write with 400 and the code `NotImplemented`. No manifest went up, and `archive wait` timed out with that refusal. Release 0.6 wrote without the condition there.

## Cause

Only the status 501 [counted as a lack of conditional writes](manifest-loses-its-condition.md).

## Fix

S3's own code for that counts too, with any status. A bare 400, `InvalidArgument` and 405 still don't, since they may have other causes.

## Test

`a_server_may_say_by_its_code_that_it_lacks_conditional_writes` in `testing/system/tests/scenarios/archives.rs`. It has run only against the proxy.

## Cost

None.
