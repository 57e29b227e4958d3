# A revert showed its original's timeline

## Found by

Rolling two real vLLM replicas back from version 7 to 2, as the manual says, and then running `show`.

## How it showed

Version 8 had the trainer's times and the replicas' of version 2, so all replicas seemed to serve a rollback before any had loaded it. Its hosts' pulls replaced those of version 2.

## Cause

The leader kept syncs by their publish, which a revert shares with its original.

## Fix

A sync is named by its publish and its version. Hosts report by publish, so their report goes to the last such version that was committed when their readers asked.
A host that still remembers the original, among its last 16 waits, goes on adding to that one. The manual says so.

## Test

`a_revert_has_a_sync_of_its_own`.
