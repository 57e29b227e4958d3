# A bucket's backlog keeps its room

## The problem

Release 0.6 promised that a dead bucket makes no publish fail. So on full stores, the versions that waited for the bucket [yielded to a publish](yielding-room.md). They had to be deleted before the publish could use their room,
and the publish could still fail afterwards. [That lost versions in vain](bugs/hopeless-publish-still-deletes-due-versions.md), which was a known loss of data with no fix.

Each attempt to predict the publish's fate had added a mechanism: lists of every lacking extent, a wait for all ranks, a trial placement for the commit, and a second one for the acknowledgement. Each also refused some publish that would have fitted:
[beside a full rack](bugs/full-rack-and-a-dead-bucket-stop-the-trainer.md), or [a sparse import](bugs/sparse-import-gets-full-beside-due-versions.md). The fault was in the promise, which asked for a decision that depends on the future.

## The rule

A version that waits for a bucket never yields to a publish. It is skipped only by the bound of 8 on the backlog, which `reshard plan --archive-every N` counts, or for the repair of an acknowledged copy.
It stays outside quotas, so that a team's dead bucket doesn't stop that team on large disks.

| Option | Verdict |
|---|---|
| Keep the promise, and have stores reserve room for each copy | It closes one of three cases. A store that is away can still come back full. |
| Count waiting versions as retained, also against repair | A dead bucket would then keep an acknowledged version at one copy, [as it once did](bugs/saved-version-keeps-one-copy-beside-due-versions.md). |
| Let the last archived version yield, since the bucket has it | Repair finds a lost base in the bucket only through a version that exists, and another team's hopeless publish could force a whole upload. It counts in the plan. |
| Fail a publish at once while versions wait | A healthy bucket frees that room in a moment. So the publish waits, for at most its two minutes, while the model's upload has had no error. |
| **The rule above** | Built. |

Repair takes a chain's newest version first, and that may be unsaved. So the test is whether the extent, or an older version on which it rests, was acknowledged with a copy that is now lost.
A third copy that was never there, a copy for a second rack, and a delta that a full holder refused get only the room of silent leases. Otherwise a publish could reach the backlog through its own saving.

## What is left of the forecasts

The trial placement, the lists of extents, the wait for all ranks and its answer on the wire are deleted. A rank now names the one extent that was refused, and the bytes that it still lacks. Leases yield if enough hosts could then take that extent,
and the stores together those bytes. This is only a necessary condition, so a silent lease may end for a publish that fails after all. Its version was outside retention, and a lease promises nothing to a silent holder.

The first plan was to delete the stores' forecast too, and to go by the versions' sizes. That was dropped on paper, for two reasons:

- A publish that can never fit must not [wait two minutes for a live lease of 1 kB](bugs/another-teams-lease-delays-full.md), and one that lacks a byte must. Only the room that would be left tells them apart.
- Repair still deletes waiting versions. Sparse versions share their base, so their sizes say little of what they free, and [three such estimates](bugs/hopeless-publish-still-deletes-due-versions.md) had failed. A repair that can never fit would skip each version as it left retention.

Repair now asks only the store that refused, where it used to ask all.

## What it costs

On stores below the planned size, a dead bucket stops every trainer once the disks are full. These sizes are calculated, in shares of a store, for 140 GB on 32 stores:

| Changed in a step | No archive | Every version | Every tenth | Pushes only |
|---|---|---|---|---|
| 2% | 4.9 | 8.0 | 11.6 | 17.7 |
| All | 8.3 | 20.7 | 20.7 | 20.7 |

`YieldArchives` and `YieldArchivesOf` replay as before. The reason that they record for a skipped version depends on the feature level, so that an old log gives the same catalog.

## Tests

`crates/leader/tests/leader/room.rs` has the rules, and `python/tests/faults/test_yielding.py` runs them on real nodes.

## Whether both losses can end

A dead bucket takes nothing, and a trainer goes on making due versions. On finite disks the cluster must in the end either drop one of those or refuse a publish, so no rule ends both. The bound of 8 chooses the first on stores of the planned size, and never for a pinned version.
To let another model's publish take the backlog's room was weighed again. It would delete due versions for a publish that may still fail, which is the loss that this rule ended.

What could be mended is that nobody had to notice. An archive that has failed for a minute, or that a force has stopped, now fails `status --check` while versions wait for it. That of a restored backup doesn't, since it may be a trial.
