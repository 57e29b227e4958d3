# A small read never turned from a hung disk to the sound copy

## Found by

Independent testers of the record and of the clients (models).

## How it showed

With one store's disk hung, reads of under about 400 KiB waited for it until their timeout. Larger ones took a second.

## Cause

A source was judged late only against the transfer's other requests, and a small read has one. The store's keepalives
hid the rest.

## Fix

A store times its own disk, and refuses a read that the disk doesn't answer. The reader then asks the other holder. See
[slow disks](../slow-disks.md).

## Test

`a_read_of_one_request_turns_from_a_disk_that_hangs` in `crates/cli/tests/scenarios/node_ties.rs`.

## Cost

Such a read took 0.4 s.
