# A manifest was written with no condition after any error but a conflict

## Found by

A reviewer (a model), by reading the code beside S3's reference.

## How it showed

A proxy refused the conditional write of a manifest with 400, 403, 404, 409 or 503, and the store wrote it again with no condition.
A store that had stalled in an outage could so [replace the manifest of a later push](late-manifest-brings-old-pins-back.md), whose objects may be the only sound ones.

## Cause

The fallback for servers without conditional writes took every error but `Conflict` for such a server. That included `NotFound`, which S3 answers when the object of an `If-Match` is gone.

## Fix

Only 501 means that a server lacks conditions. The store then looks at the key once more, and writes only if that hasn't changed. Any other error goes to the leader, which orders the manifest again, from its first look on. An object that is gone is a conflict.

Dropping the fallback was weighed. It would end the archives that run on such servers today. Taking 400 as well was weighed too, but gateways answer that for other reasons.

Exports had no such fallback, but another fault of the same kind. After a 409, they repeated the request that finishes a small file's upload, and S3 takes no second try of that upload.
Now the export looks at the key. If nobody has replaced the file, it begins a new upload under the same condition, up to five times. A file that has vanished counts as another export's doing.

## Test

`no_other_failure_takes_a_manifests_condition_away` in `testing/system/tests/scenarios/archives.rs`, and `an_upload_that_meets_a_conflict_of_requests_begins_again` in `testing/system/tests/commands/remote/bucket.rs`.
The proxy gives the 409, since SeaweedFS doesn't. Neither has run against S3 itself.

## Cost

A server that refuses conditions with another status than 501 takes no archive, unless [its code is `NotImplemented`](not-implemented-with-another-status.md).

## Since then

On a server without conditions, a write that stalled after the last look could still land late, and name objects that a push had found damaged. A server that ignores the condition can't even be told from one that obeys it.
So a manifest that is pushed or written again now has a revision, and is also stored under a key with that number, which nothing replaces. Readers take the highest. Records of pins never were replaced.

A clock decides only between two writers that saw the same state, which a server with conditions rules out. Such a write costs a listing, a read and a put more, and a store's read of a manifest one listing.
Release 0.7.0 ignores those keys. `a_manifest_that_a_server_without_conditions_takes_late_undoes_no_push` shows it. It has not run against S3 itself.
