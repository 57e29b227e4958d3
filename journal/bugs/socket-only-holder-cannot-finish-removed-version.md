# A holder with no network couldn't finish a removed version

## Found by

An independent tester (a model) who followed up the other testers' leads.

## How it showed

A reader had staged a version as patches. It was removed, and the arrays were overwritten. `apply` timed out.

## Cause

The reader asked its node for the whole version under a new hold, which a removed version doesn't take. It then turned
to voters that it couldn't reach.

## Fix

After `NotFound` it asks again under the hold that it has. The node already had a request for adopting a hold, which
checks the credential's scope, and a `Hold` may now follow that. New readers still don't see the version.

## Tried and rejected

Having the node serve any removed version that one of its readers holds. That would show it to the host's other readers.

## Test

`test_it_finishes_a_removed_version_though_its_arrays_have_changed` in `python/tests/faults/test_socket_only.py`.

## Cost

No new message.
