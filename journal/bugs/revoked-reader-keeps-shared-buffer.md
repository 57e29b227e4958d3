# A revoked reader saw later versions in its mapping

## Found by

An independent tester of limits and security (a model).

## How it showed

Two workers shared a node's staging buffer. After one was revoked, each later whole version appeared in its memory,
without a call.

## Cause

The node reuses buffers, and nothing can take a mapping away from another process.

## Fix

Whenever the node knows of more revocations than when it last took a buffer, all of the model's buffers are retired,
those on loan too. Keeping a list of who has mapped each buffer would spare the others, but revocations are rare, and
that list would have to outlive readers that have closed.

## Test

`test_a_revoked_reader_finds_no_later_version_in_the_memory_that_it_has_mapped`, in
`python/tests/faults/test_revocations.py`, and a unit test of the pool.

## Cost

After any revocation, each host's next whole version goes into fresh pages.
