# What yields its room to a publish

## The problem

A rank that was about to get `Full` made every silent lease and every version that waited for an archive yield, in all models. So a publish that could never fit
[deleted another team's versions](bugs/hopeless-publish-deletes-another-teams-due-versions.md), or [waited for its leases](bugs/another-teams-lease-delays-full.md).

## Options

The last two were built.

| Option | Verdict |
|---|---|
| Only the publisher's own models yield | Another team's dead bucket or vanished reader would stop a trainer. |
| Compare the version's size with the room | A sparse publish needs a small part of that, and would be refused though it fits. |
| Compare only the refused extent with the room | A publish that is far too large would take one model after another. |
| Each rank says how much it has yet to store, and the leader estimates what versions free | The catalog has no delta's length, and doesn't know where stores have compacted. [Three estimates](bugs/hopeless-publish-still-deletes-due-versions.md) deleted versions in vain. |
| **Each rank lists its extents, and each store says what room it would have** | Every copy must find a place in a trial. |

The leader orders the models: the publisher's, the others of its credential, and the rest from the largest down. Each model's silent leases come [before its waiting versions](bugs/tiny-due-version-shields-a-silent-lease.md). It sends each store the publishes that would end with each step.
The store applies its own rules for freeing and compaction to a copy of its index, and answers with its room after each step. It reads and deletes no file.

The first rank to ask knows only its own part, so nothing yields until each rank has asked or closed, however long that takes. An import [lists all of its extents](bugs/versions-yield-to-a-hopeless-import.md) from the start.
The leader then places the lacking copies on trial twice: those for the commit on the stores that have answered, and [those for the acknowledgement](bugs/versions-yield-to-a-publish-that-fits-only-one-rack.md) on all stores, where one that is away has any room.
The fewest models that make both succeed yield. Nothing more does while [that room is on its way](bugs/unknown-room-counts-as-enough.md) and would be enough.

The second trial and an import's unread extents at first guarded everything that yields. That was a wrong guess: it kept silent leases [at the cost of a trainer](bugs/full-rack-and-a-silent-lease-stop-the-trainer.md), and waiting versions [at the cost of a second copy](bugs/saved-version-keeps-one-copy-beside-due-versions.md).
They now guard only versions that wait for a bucket, and not against repair of a lost copy.

A store that doesn't answer the leader has no room in the trial, but the publish goes on waiting if that store could make the difference.
