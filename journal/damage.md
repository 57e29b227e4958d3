# Damaged extent files

## The problem

A store deleted a file as soon as any part of it failed a check. One wrong bit in chunk 0 of one copy and one in
chunk 1 of the other lost the version, within seconds of a restart and with no read made: the scrub did it. One bit in
the padding of a header, which holds nothing, deleted the file at the start without a log line or a count. On ext4, one
wrong bit in an inode gives `EBADMSG`, which stopped the node from starting and which the scrub dropped in silence.

Chaos had flipped bits for hours and found nothing, because it damaged one store at a time and waited for the repair.

## Where a damaged file waits

| Option | For | Against |
|---|---|---|
| Rename it into a `quarantine/` folder | A restart remembers the damage. | A file with a bad inode can't be renamed. A rename writes to a disk that is failing or full, and adds crash states. |
| Overwrite the bad chunks in place | Needs no room. | It writes to the only good copy of the other chunks, and onto blocks that have just failed. |
| **Leave it untouched, and mark it in memory** | Nothing is written, so a crash at any point leaves the old file, or the old and the new. | After a restart it counts as sound until the scrub reaches it, as does damage that nobody has found yet. |

Leaving it needs room for the new file first. So repair may overdraw `--disk` by the bytes in quarantine, and use half of
the disk's reserve. If even that fails, the pieced extent stays in memory, and readers get it from there.

Since quarantine destroys nothing, every error from one file counts as damage, except the five that describe the process
(`EMFILE`, `ENFILE`, `ENOMEM`, `EINTR`, `EAGAIN`). Adding `EBADMSG` and `EUCLEAN` to a list would have left the next errno.
The price is that a write which a crash tore is counted as damage too. The file alone can't tell the two apart.

## A file without a header

Nothing but the header says which extent a file holds. Two other designs would have: the extent's name in the file's name,
which costs a rename and a sync of the folder for every reused file, and a second header at the end, which is a new format.
Neither helps files that exist already.

Neither is needed. The catalog has the hash of the seal, and the seal follows from the extent's name and bytes. So a guess
can be proved:

1. Whatever stands in the seal's place, if the damage is elsewhere in the header.
2. The checksums of the file's own chunks, if the body is whole.
3. Each mixture of two nameless files' checksums, if both headers and both bodies are damaged. Files that differ in k chunks
   take 2^k hashes. The search stops at 2^17, and a store describes at most 256 files.

With the seal, any file whose chunk has the right checksum can give that chunk. Spares used to have a header of zeros, which
is also what a lost sector reads as. They now say that they are spares.

## Who says that a version is lost

A reader gave up after both holders had lacked an extent for 2 s. Repair needs two scans to begin, so that rule would have
called a mendable version lost.

| Option | Why not |
|---|---|
| Wait longer | Any fixed time is too short under load, and makes a true loss slow to report. |
| A store with a damaged file answers `Unavailable` | It misses the case where both holders have nothing and a third store has an old copy. |
| **Ask the leader** | Chosen. It says yes only if no running store has anything, or a repair from exactly those stores has failed with all of them answering. |

The first version of that rule took a store that had been silent for 3 s to have nothing. But a holder that is cut off from the
leader still answers readers, from a damaged copy that repair could use. A holder now counts as empty only on its own word or its
successor's.

## What is not done

[Parity](parity.md) has since been added, with a second header. Beyond what that mends, the unit is the chunk of 1 MiB: two
whole copies that are damaged at different places in the same chunk lose it, although the bytes exist. Their files are kept for as long as the version is. Damage to the folder itself, as opposed to a file in it, needs `fsck`.
