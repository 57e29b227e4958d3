# A store's clean stop was cut short

## Found by

The documents admitted it.

## How it showed

A store that stops writes the versions that it has only in memory. The systemd unit and the Kubernetes example killed it after
120 s, and `up` after 10 minutes. The example's store keeps up to 32 GB, which takes 640 s at 50 MB/s, the least that a store
accepts of its disk. This was worked out, and not run under either manager.

## Cause

The three limits were guesses, and not derived from the memory.

## Fix

All three are an hour, which covers 180 GB on such a disk.

No limit at all was the other option. A node whose disk hangs can't finish its stop, so a restart would then wait for ever.
systemd can extend a limit while a service reports progress, but Kubernetes can't.

## Test

`test_a_stopping_store_has_time_to_save_all_its_memory_on_a_slow_disk`, in `python/tests/test_deploy.py`. It checks the settings only.

## Cost

Restarting a node whose disk hangs can take an hour, unless the operator kills it.
