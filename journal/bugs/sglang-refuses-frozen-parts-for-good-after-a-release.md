# SGLang refuses frozen parts for good after a release

## Found by

A model, as a tester.

## How it showed

A replica that had all its weights stayed unready after a release with `--enable-weights-cpu-backup`, or one that SGLang had refused.

## Cause

The weights counted as gone as soon as the request arrived, whatever came of it.

## Fix

They count as gone when SGLang's memory saver is told to pause them, and only without that backup. A refused release changes nothing.

## Test

`test_frozen_parts_are_refused_only_once_their_memory_is_lost` in `test_sglang_live.py`.
