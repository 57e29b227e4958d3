# A credential outlives its use

## Found by

The documents admitted it.

## How it showed

A worker and the stores were cut off from the catalog. The worker's credential was revoked, and it went on reading the version that it held.

## Cause

Only a revocation ends a credential, and nodes learn of that from the catalog. No credential expires, and the key that signs them can't be replaced.

## Fix

None was tried. Expiry would bound the harm, but needs clocks that agree and a way to renew the credentials of running jobs.

## Test

`test_a_store_that_is_cut_off_from_the_catalog_serves_no_revoked_credential` in `python/tests/faults/test_revocations.py`, an expected failure.

## Cost

None.
