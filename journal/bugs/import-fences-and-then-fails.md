# An import fenced a trainer and then failed

## Found by

The documents admitted it.

## How it showed

An import that the stores had no room for ended the model's running writer group, and then failed with `Full`. So did one whose number or pin was
taken just then, or that died.

## Cause

Opening a writer fenced.

## Fix

An import opens a *standby* group, with a new entry in the log. It stores its extents like any other, and fences the model's older groups only in the entry that
commits it. A later ordinary group fences it, and so does the model's removal. So no group commits after a newer one has, as before.

The first fix only checked the stores' room beforehand, which can't be exact. That check stays, since an import that fills the stores could make the
trainer fail. It no longer counts a store whose disk fails or hangs.

**Still open.** An import [may need the room](import-is-refused-though-it-fits.md) that a stuck publish of the trainer has taken, and only a fence frees
that. If the disks lack room, and the trainer's publish stays open for 10 s, the import fences first, and can then fail. It no longer does so if it wouldn't fit with a whole
version of the trainer's freed on each store, and a quarter more for the stores' overhead. What is left is an import that dies after the fence, or misses by less than that margin.
Refusing those too would bring that other bug back. No version is lost or wrong.

## Test

`a_standby_group_fences_the_older_ones_only_when_it_commits` in `crates/proto/tests/proto/catalog.rs`, `crates/cli/tests/import_refusals.rs`, and
`python/tests/faults/test_imports.py`, where `test_an_import_that_only_just_does_not_fit_without_the_open_publish_fences_nobody` is expected to fail.

## Cost

One more kind of entry in format 3. The trainer goes on taking numbers while the import uploads, so `--version` must leave it some. Readers pull nothing of
a standby group ahead of its commit.

## How it ended

An import no longer fences before it commits. No estimate of the room that a fence would free can be exact, and the import can always die after the fence.
So `Full` names the model's open publish and the ranks that it waits for, and an operator who knows that it is stuck runs `reshard fence`. That needs only
a writer's credential, since opening a writer fences too. It is a change like a pin, applied once for each request, so a late copy can't end a newer group.
The last three tests of `python/tests/faults/test_imports.py` cover it.
