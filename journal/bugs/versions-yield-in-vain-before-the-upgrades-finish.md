# Before `upgrade --finish`, a publish that could never fit deleted unarchived versions

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

All nodes and clients ran the new release, and a bucket was dead. A publish of 40 MiB onto stores of 16 MiB deleted the versions that waited for it, and then failed with `Full`. After `--finish` they stayed.

## Cause

[A fix](hopeless-publish-still-deletes-due-versions.md) had a rank list only one extent at the first feature level, since a leader of release 0.5 refuses a request of over 4,096 bytes.

## Fix

A rank always sends its whole list. Only if that is refused at the first level does it ask again with one extent.

## Test

`test_nothing_yields_in_vain_before_an_upgrade_is_finished` in `python/tests/faults/test_yielding.py`. A short list and a long one were tried by hand against a leader of release 0.5, which still has versions yield to either.

## Cost

One more request to a leader of release 0.5, when the stores are full.
