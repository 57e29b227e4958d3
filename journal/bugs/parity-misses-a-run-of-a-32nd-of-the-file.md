# The guarantees overstated the run that parity mends

## Found by

A tester of the stores (a model).

## How it showed

A run of 33 bad blocks in a file of 1,060, at the same place on both stores, lost a version. The guarantees said "a 32nd of the file". A run of 32 is mended.

## Cause

The parity is a 32nd of the body, which has 1,024 of those blocks. The header and the tail are the rest.

## Fix

The guarantees now say what the format has always done. No reading of the files that exist can do better, since 32 blocks of parity can't give back 33.

One more column would mend that run. It takes a new format and a feature level, helps no stored file, and makes a file's length ambiguous, from which a file without a header is read. That seemed too much for a run that is 3% longer.

## Test

`a_32nd_of_the_body_may_be_lost_and_more_is_reported` in `crates/store/src/parity.rs`.

## Cost

None.
