# A woken trainer's first save takes its model over (open)

## Found by

The developer (a model) who fixed [its later saves](woken-trainer-saves-over-a-later-checkpoint.md).

## How it showed

A trainer is paused before its first save, and is replaced. It wakes and saves. `last` then names its old state, and the live trainer's saves get `"launch_replaced"`.

## Cause

The catalog first hears of a trainer when it opens a writer, so the woken one passes for the newest.

## Fix

None. A first save could be refused if another launch has begun since that store's load. But a dying trainer's first save, on its way out, would then lock its
successor out. To tell the two apart the catalog must know which of them started later, and a load is a read, which leaves no record.

## Test

`test_nor_does_its_first_save` in `python/tests/torch_sync/test_replaced.py` is expected to fail.

## Cost

None.
