# A woken trainer's first save took its model over

## Found by

The developer (a model) who fixed [its later saves](woken-trainer-saves-over-a-later-checkpoint.md).

## How it showed

A trainer is paused before its first save, and is replaced. It wakes and saves. `last` then names its old state, and the live trainer's saves get `"launch_replaced"`.

## Cause

The catalog first hears of a trainer when it opens a writer, so the woken one passes for the newest.

## Fix

A checkpoint's `run` names its trainer's first launch. A store notes the model's newest checkpoint when it first looks for one, and [any newer one that it loads](trainer-paused-in-its-load-saves-over-its-successor.md). Its first save is refused if another trainer has begun to save since.
A trainer that has done neither is a new run, and takes the model over.

The check comes just before the writer opens, and is no part of that. A trainer that is paused between the two, and replaced then, still takes the model over. Closing that needs an opening
which the catalog refuses unless a given launch is the newest. That would also cover a successor whose checkpoints have all been removed, and so leave nothing to see.

## Test

`test_nor_does_its_first_save` in `python/tests/torch_sync/test_replaced.py`. The last two tests there are expected to fail.

## Cost

Two more questions to the catalog in the first look and the first save. If a dying trainer's very first save comes after its successor's load, the successor is refused and must load again.
A load leaves no record, so nothing says which of them started later. Either way the id doesn't move back.
