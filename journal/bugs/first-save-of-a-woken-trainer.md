# A woken trainer's first save took its model over

## Found by

The developer (a model) who fixed [its later saves](woken-trainer-saves-over-a-later-checkpoint.md).

## How it showed

A trainer is paused before its first save, and is replaced. It wakes and saves. `last` then names its old state, and the live trainer's saves get `"launch_replaced"`.

## Cause

The catalog first hears of a trainer when it opens a writer, so the woken one passes for the newest.

## Fix

A first save takes the model only from a trainer that it knows of. Its opening lists their first launches, and the leader refuses it if another has the model. They are:

- The one that had the model at the store's first look for a checkpoint. If it never looked, the one that has it when the save begins, or any if the catalog doesn't answer then. Failing there instead hid that a rank had never arrived.
- Those [whose state it has loaded](trainer-paused-in-its-load-saves-over-its-successor.md): a checkpoint's saver, or the one that had the model when its latest version was loaded.
- Its own earlier tries, since an opening can succeed unheard.

Two earlier fixes had the client search the versions for another trainer's checkpoint. That missed a successor whose checkpoints had been removed, and a pause between the search and the opening.
The leader checks as it proposes the group, so the log has nothing new. It counts [groups that it has only proposed](overlapping-child-saves-lock-their-trainer-out.md) too.

**Still open:** a trainer that is paused before it picks a checkpoint, or that never looks for one and is paused before its first save. A standby that waits for another trainer's checkpoint,
or a driver that starts a new run on an old connection, sends the same requests in the same order, and must take the model over. Ordering trainers by when they connected would refuse both, after they have trained up
to their first save, and `connect` would need a leader. That was not built. Only the job's scheduler knows which trainer it has replaced.

## Test

`test_nor_does_its_first_save` and those after it, in `python/tests/torch_sync/test_replaced.py`. The last is expected to fail.

## Cost

Until its first save, each rank asks the catalog one more question in each look and each save. If another trainer's or publisher's first opening comes after a trainer's load, that one is refused and must load again.
A load leaves no record, so nothing says which of them started later. The catalog knows no launch until an upgrade from 0.5 is finished, nor just after a forced majority, and then refuses nobody. Around an upgrade, [the client searches the versions](first-save-is-unfenced-around-an-upgrade.md).
