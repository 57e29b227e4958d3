# A listing that failed passed for an empty archive

## Found by

An independent tester of the operator's tools (a model).

## How it showed

With an endpoint's URL that ends in the bucket's name, `archive restore` exited with 3 beside a sound archive. Scripts start from scratch on that code.

## Cause

The server took the listing for a read of the object that has the bucket's name, and answered `NoSuchKey`. That code meant "absent" for every request.

## Fix

A listing never fails with `NotFound`, since an empty folder has an empty listing. That answer is an `InvalidArgument` that names the endpoint.

## Test

`a_listing_that_is_taken_for_a_key_proves_no_absence` in `crates/objects/src/tests.rs`.

## Cost

None.
