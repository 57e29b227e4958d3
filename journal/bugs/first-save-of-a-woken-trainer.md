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

**Left open at first:** a trainer that is paused before it picks a checkpoint, or that never looks for one and is paused before its first save. A standby that waits for another trainer's checkpoint,
or a driver that starts a new run on an old connection, sends the same requests in the same order, and must take the model over. Ordering trainers by when they connected would refuse both, after they have trained up
to their first save, and `connect` would need a leader. That was not built. Only the job's scheduler knows which trainer it has replaced.

`test_but_a_standby_that_makes_the_same_calls_must_take_over` has the calls of the expected failure, in the same order, and needs the opposite outcome. So no rule in the client or the catalog passes both. These were weighed too:

| Rule | Why not |
|---|---|
| Refuse a first save if the owner has saved since this trainer's load | A dying trainer's last save, or a stray one that goes on saving, would stop its successor. |
| Refuse a first save that never looked | Every program that starts a model afresh would break. A woken trainer that does look would still pass. |
| Order trainers by the scheduler's count of restarts | Each scheduler has its own, and it starts again with a new job. |

A store that never looks, and saves only through [plain pickles](save-in-a-child-process-counts-as-another-trainer.md), never hears of a first save. So each of its copies may take the model over.

## Closed

[Claims](../claim-then-load.md) replaced the fix above. The trainer now says when it begins. One that wakes before its claim goes on from the newest state, and one that wakes after it is refused. The standby claims before it loads, so the dying trainer's late save is refused.

## Test

`python/tests/torch_sync/test_replaced.py`.

## Cost of the first fix

Until its first save, each rank asks the catalog one more question in each look and each save. If another trainer's or publisher's first opening comes after a trainer's load, that one is refused and must load again.
A load leaves no record, so nothing says which of them started later. The catalog knows no launch until an upgrade from 0.5 is finished, nor just after a forced majority, and then refuses nobody. Around an upgrade, [the client searches the versions](first-save-is-unfenced-around-an-upgrade.md).
