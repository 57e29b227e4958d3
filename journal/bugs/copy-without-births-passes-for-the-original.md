# A copy passes for the original where no birth was noted

## Found by

The documents admitted it.

## How it showed

Every node was restored from copies, with `statx` and `name_to_handle_at` failing as under gVisor. The cluster started, and gave its old `latest`.

## Cause

[A copy is known](../knowing-a-copy.md) by its files' times of birth or handles. gVisor and most FUSE file systems give neither. Voters of release 0.3 and stores of 0.4 noted none.

## Fix

Such voters now [wait for a store's word](../a-stores-word.md). No sound rule was found for the case that the stores are copies too:

| Option | Why not |
|---|---|
| The time of the last change of status | On bindfs it showed `cp -a`, but a `chown` that changed nothing moved it too. Containers do that at each start, which would then need a force. |
| Inode numbers | They [made a copy of every restart](gvisor-restart-is-a-copy.md). |
| Refusing these file systems | Clusters there that never restore would stop. With a flag, everyone would set the flag. |
| An old log that was born after its last write | `cp -r` hides that. It would also stop folders that were moved before the upgrade, as their release allowed. |

## Test

The expected failure `test_copies_show_on_a_file_system_without_times_of_birth_or_handles`. The tests with `as_snapshot` use the folders of an old release.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.

The backup recipe now adds a mark to each part in its archive, and never to the folder itself. A marked part is a copy on any file system until it is formatted or restored. A node also logs at its start if its file system can't tell copies.
Copies that were made in another way, and backups of releases 0.3 and 0.4, have nothing that could tell them from an original, so they stay in the fault model.
