# A version that readers have is lost before it is saved

## Found by

The documents admitted it.

## How it showed

A reader had a committed version. Both copies of the base beneath it were damaged, and `commit.wait()` raised `Lost`.

## Cause

Readers get a version at its commit, and the stores read its older files back only afterwards.

## Fix

None: it is a limit of the fault model. It takes two faults, or the loss of a rack before the copies have been spread, and no caller was told that the version was safe. Readers have right bytes, and the next publish sends whole what is missing.

No rule for when readers get a version can prevent it. Take any moment at which a reader has the version, and destroy the same part of every copy just then. Whatever was checked before, no store has those bytes afterwards.
That was run against the strictest rule, on a version that had been read back and acknowledged, and the same damage lost it too. With only one copy damaged, the unsaved version is mended and saved. So the number of copies decides, and `copies=3` or an archive raises it.

| Other idea | Why it doesn't close the window |
|---|---|
| [Read back before each commit](../committed-then-saved.md), as release 0.4 did | It catches only damage that came earlier, and a sparse sync took four times as long. |
| Wait for a second rack before each commit | Nothing would commit while one of two racks is away. |
| Have the writer send the version again | Its snapshot has only the newest version, and goes with its process. Its next publish already sends what is missing. |
| Rebuild it from the readers | They have only their own slices, and may change them. |

## Test

`test_a_version_that_a_reader_has_is_saved` in `python/tests/faults/test_lost_versions.py` passes with one damaged copy, and is expected to fail with two. `test_two_damaged_copies_lose_even_a_saved_version_and_a_pin_says_so` is the run on a saved version.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
