# `status` said to discard a parked commit whose stores were only down

## Found by

A tester of the operator's tools (a model).

## How it showed

The recipe settled parked commits before it started the stores. `promote` timed out, `status` advised `discard`, and an acknowledged commit was deleted.

## Cause

The advice rested on the copies within reach, and the steps were in the wrong order.

## Fix

The recipe starts the stores first. `status` advises `discard` only if no store is down.

## Test

`a_parked_commit_is_not_given_up_while_a_store_is_down` in `crates/leader/tests/leader/archives.rs`.

## Cost

None.
