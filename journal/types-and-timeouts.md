# Stored types, golden files and the table of timeouts

## Stored types

`VersionInfo`, `PublishOptions`, `Selector` and `Settings` were what users saw, what messages carried and what voters
stored. Adding `step` for users therefore made a new stored format, and the compiler said nothing.

| Option | Verdict |
|---|---|
| Keep one type, and rely on the fixtures | They notice only the variants that they contain. `NoteLoss` and a forced majority's `Fork` were in none. |
| serde's `remote` derive | Each nested field and each collection needs a `with` function of its own. Not tried. |
| Copies with hand-written conversions, as format 1 has | Format 2 needs both directions for 27 types. |
| **Copies that a macro declares with both conversions** | Chosen. Each type is a list of its fields, and the conversions name every one, so a new field doesn't compile. |

The catalog in memory no longer implements `Serialize`, so nothing can store it by accident. Removing that showed that the
simulation's log had used the plain encoding, and never the stored one. Format 1 now upgrades to format 2 and not to the types
in memory, so that step is frozen too. The cost is one more copy of the catalog for each snapshot. It wasn't measured.

Messages still carry the public types. A second copy of those would guard nothing: a change to the wire costs only a new
protocol version, and the golden files demand that. Ids and `Seal` are shared by the wire and the disk on purpose, since a digest
is the hash of a seal's encoding.

## Golden files

A list of samples with an exhaustive `match` catches a new variant at the top, but not in an enum three levels down, nor in
openraft's. So the samples are made by a deserializer that reads nothing and invents a value of each type. Whenever it meets an
enum for the first time, it queues the path to each other variant. `serde-reflection` traces types in a like way. It wasn't tried:
from memory, it needs each nested enum named by the caller, and several of ours are private.

The files also list each struct's field names, since two fields of one type can change places with no change in the bytes. So
renaming a field fails the test although the wire is the same. They don't cover what travels as opaque bytes: layouts, deltas
and cuts. The first two have fixtures of their own.

## Timeouts

A duration is in `reshard_base::timing` only if an assertion ties it to another. One relation was false: a repair could wait
120 s for memory under the leader's deadline of 60 s. Repair's deadline is now 180 s. Confirming shared that deadline, and keeps
its 60 s, because a commit waits for it. Two values were written twice: the import's wait for stores, and the simulated Raft
transport's patience.

## The memory of closed holds

In a debug build, 1,500 holds took a stager from 16 to 320 MiB. With `malloc_trim` after a crowd leaves, it was at 33 MiB a
second after all but ten had closed. Eight rounds of 3,000 holds went from 28 MiB to 126 after the second round, and 140 after
the last.

On a busy machine the test of this failed in up to half of its runs. I first suspected the tops of the threads' arenas, but a fixed
`MALLOC_TRIM_THRESHOLD_` changed nothing. In a stuck stager only 1.6 MB of the heap was in use, and a second `malloc_trim`, from gdb, took its
private memory from 24 MB to 6. So the trim had come too early: each closed hold leaves a task that releases it, and the leader had taken more than half
a second to answer them. The trim now waits for those tasks.

## Two folder locks

They stay two. A node's lock file is never removed, and its directory is locked too. An export's lock is in a user's folder, so
it must leave no file, and it must work where the file system has no locks. They share one call to `try_lock`.
