# A plain copy of release 0.6 and a coded one didn't mend each other

## Found by

A tester of the core (a model).

## How it showed

One store compacted before the upgrade, and the other after it, at the same version. Each file then lost every eighth block of its first 512 KiB, never the same ones, and the pinned version was lost. Two plain files mend that.

## Cause

A compaction chose its file's form from the bytes alone. [An earlier fix](new-base-makes-a-mixed-pair.md) keeps such pairs from arising, and left those that a cluster already had.

## Fix

A store [codes its plain file](../equal-bases.md) once it hears that its twin's is coded.

## Test

`a_plain_base_becomes_coded_once_its_twin_is_and_a_crash_on_the_way_loses_nothing` in `crates/store/src/coded_tests.rs`.

## Cost

Each such file is written once more.
