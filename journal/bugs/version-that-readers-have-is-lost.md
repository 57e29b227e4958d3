# A version that readers have is lost before it is saved

## Found by

The documents admitted it.

## How it showed

A reader had a committed version. Both copies of the base beneath it were damaged, and `commit.wait()` raised `Lost`.

## Cause

Readers get a version at its commit, and the stores read its older files back only afterwards.

## Fix

None: it is a limit of the fault model. It takes two faults, or the loss of a rack before the copies have been spread, and no caller was told that the version was safe. Readers have right bytes, and the next publish sends whole what is missing.

The window could be closed, by reading back and waiting for a second rack before each commit. [That was the earlier rule](../committed-then-saved.md) for reading back. Every sparse sync would then take as long as reading the model from disk,
and none would commit while a rack is away. Two faults that came just after that reading would still lose the version.

## Test

`test_a_version_that_a_reader_has_is_saved` in `python/tests/faults/test_lost_versions.py`, an expected failure.

## Cost

None.
