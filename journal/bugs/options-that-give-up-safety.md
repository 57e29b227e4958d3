# `--trust-disk` saves on damage, and a version in memory dies with its stores

## Found by

The documents admitted it.

## How it showed

With `--trust-disk`, a version was acknowledged on a base whose copies were both damaged, and no read of it succeeded. With `durability = "memory"`, an acknowledged version was gone after both its stores had crashed.

## Cause

Each option turns off the very step that would prevent this: reading back, or writing to disk. Both are off by default.

## Fix

None is possible that keeps the option. Silent damage shows only to a read, and only a disk outlives a crash of every process that has the bytes. Reading or writing in the background would narrow each window, and leave it open.
The scrub does so for the first, and a clean stop for the second.

## Test

`test_a_trusted_disk_saves_no_version_on_damage` and `test_a_version_in_memory_outlives_both_its_stores` in `python/tests/faults/test_lost_versions.py`, both expected failures.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
