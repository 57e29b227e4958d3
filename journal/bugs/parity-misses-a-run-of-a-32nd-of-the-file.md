# Parity misses a run of a 32nd of the file

## Open

**Found by** a tester of the stores (a model).

**How it showed.** A run of 33 bad blocks in a file of 1,060, at the same place on both stores, lost a version. The guarantees then said "a 32nd of the file". A run of 32 is mended.

**Cause.** The parity is a 32nd of the body, which has 1,024 of those blocks. The header and the tail are the rest.

**What has changed.** The guarantees now say what the format has always done. No reading of the files that exist can do better, since 32 blocks of parity can't give back 33.

**Proposed fix.** One more column would mend that run. It takes a new format and a feature level, helps no stored file, and makes a file's length ambiguous, from which a file without a header is read. It hasn't been built, since it mends a run that is only 3% longer.

**Test.** `test_parity_mends_a_run_of_a_32nd_of_the_file` in `python/tests/faults/test_open_bugs.py` is expected to fail. It passes with a run of 32. `a_32nd_of_the_body_may_be_lost_and_more_is_reported` in `crates/store/src/parity.rs` checks today's bound.
