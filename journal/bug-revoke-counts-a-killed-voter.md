# A revocation counts on a voter that has just been killed

## Found by

A developer (a model).

## How it showed

Of three voters, one was killed. `credential revoke` of a second one's credential, run at once, succeeded. That left one voter that
worked, so the catalog had no majority.

## Cause

The guard counts each voter in which the leader has noticed no trouble. A voter that is stopping says so, but a killed one doesn't.

## Fix

Open. None has been tried. The guard could count only voters that have taken the empty entry with which each revocation begins.
A voter that dies after that is an ordinary fault. The catalog goes on once the killed voter is back.

## Test

The expected failure `test_a_revocation_does_not_count_on_a_voter_that_was_just_killed`, in `python/tests/faults/test_open_voters.py`.
