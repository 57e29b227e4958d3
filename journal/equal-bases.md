# The holders of a chain have the same base

## The problem

Two damaged files mend each other block by block only if they are of one state and one form. In plain sparse training, 41 of 240 sampled extents had [bases of different versions](bugs/compacted-copies-do-not-mend-each-other.md) on their two holders.
An upgrade could leave [a plain file beside a coded one](bugs/old-plain-copy-and-a-coded-one-do-not-mend-each-other.md).

## Options

| Option | Why not, or why |
|---|---|
| Patch the older base's scraps with its deltas, and join those | One bad block of a coded file spoils 64 KiB of the extent. Damage that two equal files mend would still be fatal. |
| Every fold takes exactly the mark | A pass comes up to 16 versions after the mark, so chains would grow by as much. A full store can't wait for a mark at all. |
| The leader names each base | It would need every store's bases in every inventory, and a full store would wait for it. |
| A store asks its twins | Only the leader knows who they are, after a restart or for a chain that no writer continues. |
| **Stores mostly choose alike, and follow each other where they haven't** | Chosen. |

## Choosing alike

A pass folds at a fixed distance below the version that the leader names. It used to count the later versions that it had been sent, which differ from store to store.
A fold in the background takes the mark itself, if that is at most four deltas below its choice and the store has room.

## Following

A store tells the leader of each base that it makes, and of all its bases at its start and once a minute. The leader passes each note to the other holders, and keeps nothing. The later state wins, and of one state the coded form.
A store that is ahead answers with its own note. One that is behind makes the same file from its own chain, in compaction's share of the time, unless its pass is about to.

No bytes cross the network, and only the store that is behind writes. Its old files go once the new one has been read back, as in any compaction, so a crash at any moment leaves both copies.
The notes are optional fields that anybody may drop, so they need no feature level.

## What is left

A pair differs until the note has come and the file is written: a second or two on idle stores, and up to a minute more if a note is lost. A store follows only if that frees as much as it writes, or if it has room to spare.
Bases that are only in memory have no blocks to mend, and are left alone.

## Cost

A store with room also compacts whenever its full twin does. Each heartbeat has up to 512 notes, and each base is told of once a minute.
