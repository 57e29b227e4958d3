# The last copy on a slow disk was never read

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

Each read took 2.6 s on the only store that was left. Neither a reader nor repair ever got the bytes.

## Cause

A read that is 2 s late fails, so that its asker turns to the other holder, and its result was dropped.

## Fix

The store notes a chain whose bytes did come in the end. For a minute it waits for that chain's reads, unless the disk
hangs.

## What else was tried or weighed

An asker could say that it insists, as writers do. That needs a change in each kind of asker, and none knows for sure
that the other copy is gone. Patience for the whole disk would make every reader wait.

## Test

`a_slow_read_fails_the_first_time_and_is_waited_for_when_it_is_asked_for_again`, in `crates/store/src/file_tests.rs`.

## Cost

A second reader of such a chain isn't sent away by the store, and must turn to the other holder by itself.
