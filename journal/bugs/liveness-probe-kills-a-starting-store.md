# The Kubernetes example killed a store with many files at every start

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A store with 16,031 files, at 8 ms a read, failed all 12 of the manifest's liveness probes. The tester sent those itself: Kubernetes wasn't run.

## Cause

A store reads each file's header, one at a time, before its node answers HTTP. The manifest had no startup probe, so it allowed 120 s for that. The reads are direct, so the next start is no faster.

## Fix

The stores have a startup probe that allows a day. `reshard up` had the same limit of 120 s, and now adds 20 ms for each file.
The systemd unit is of the simple type, whose start has no limit. The Slurm example waits 60 s only for stagers, which read no such files.

## Test

`test_a_starting_store_has_time_to_read_its_files_on_a_slow_disk` in `python/tests/test_deploy.py` checks the limits, and the test of the pods' probes sends the new one too.
That of `up` has a unit test in `crates/cli/src/up/mod.rs`.

## Cost

Kubernetes restarts a store that hangs in its start only after a day. The start itself is as slow as before, and the node's voter is down meanwhile.
