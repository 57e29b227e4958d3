# A forked child hung on a lock that it had inherited

## Found by

An independent tester of clients under stress (a model).

## How it showed

While threads of its parent read, a child now and then blocked for good in `get`, deaf to its timeout and to Ctrl-C.

## Cause

A child made its own threads, but shared the list of process-wide values, and so any lock among them that was held at the fork.
That is from reading: no stack of a hung child was seen.

## Fix

The list is reached through an atomic pointer that is checked against the process's id, so a child makes its own.

## Test

`a_forked_child_finds_none_of_its_parents_globals_locked` in `crates/session/tests/fork.rs`.

## Cost

A `getpid` for each look at a process-wide value.
