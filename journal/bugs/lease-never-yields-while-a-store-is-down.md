# While a store was down, nothing yielded its room

## Found by

An independent tester of the core (a model).

## How it showed

One store was dead, and a silent lease or a dead bucket had another's room. Every publish waited two minutes and got `Full`, until an operator stepped in.

## Cause

A writer waited its whole time for the dead store, and would have asked for room only afterwards.

## Fix

It asks for room once the silent store has had the 20 s of a restart, if room alone would be enough. It goes on waiting for that store if none comes.

## Test

`room_is_asked_for_once_the_silent_store_counts_as_lost` in `crates/client/src/writer/waiting.rs`.

## Cost

Versions may yield for a store that would have come back within two minutes.
