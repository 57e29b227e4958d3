# Commits on old files: looking at them, and parity

## The problem

A delta is acknowledged on top of a base and up to 63 other deltas, which may be an hour old. With one bit flipped in a base, or the base deleted,
ten more versions were acknowledged and `status --check` passed. The loss of the other holder then took them all. With whole versions that can't happen,
since each acknowledgement is for bytes that were just written. Chaos and the simulation had both seen it, and both had a rule that excused it.

## Options

| Option | Why not, or why |
|---|---|
| Read the chain back for each commit | 9 GB for each store of the real job, against a deadline of 10 s. It was [added later](bugs/damage-beyond-parity-is-inherited.md) all the same. |
| Scrub more often | Shortens the window, and never closes it. |
| A third copy of bases | Half as much disk again, and the deltas need it too. |
| **Ask the file system about each file** | Chosen. One `stat` finds a file that is gone, short, replaced or written to. It runs when a delta is offered, so that the store can fetch what it lacks and keep the chain; again before Confirm, which is the promise; and every 5 s, for the status. |
| **Parity in each file** | Chosen, for what a disk does without telling the file system. |

A changed time or inode isn't damage by itself, so such a file is read back. The stamp is taken before the file's sync and not after it, or a write
by another program during the sync would be part of it. Tests that mean silent damage must put the file's time back, or they test only the `stat`.

## The shape of the parity

| Option | Why not, or why |
|---|---|
| One chunk of XOR for each extent, found by the seal's checksums | Needs no new checksums. But two bad bits in different chunks are too many, a small file doubles, and deltas have no chunks. |
| No checksums, and each place of the error tried in turn | Mends one run of damage only, and can't tell another store which bytes to trust. |
| Reed-Solomon | Mends more in a column, for more time and a new library. Scattered errors mostly fall in different columns anyway. |
| **Blocks of 4 KiB with a checksum each, dealt to columns of 32** | Chosen. One rule for bases and deltas. Mending a block reads 32 others and not the file, so readers are served from a damaged file at once. |

The tail also repeats the header, so that the header is a block like any other. If both are lost, the seal is guessed from the bytes as before. That needs
the body's exact length, which padding would hide, so the file ends with as many spare bytes as the body has in its last block.

## Two damaged deltas

One bit in each copy of a delta lost every later version. A damaged delta was used chunk by chunk, but one wrong length near its start hides all its later
chunks. Parity now mends that on each store alone. Beyond parity, the blocks' checksums say which copy to take each byte from. Where neither is sure, as
in files of earlier releases, up to 10 places are tried both ways against the delta's checksum.

## What it costs

Processor time for each GB that a store writes, from a loop over 1 GiB on one core of a busy Xeon with AVX-512, best of four:

| Way | s/GB |
|---|---|
| When the file is written, from memory | 0.17 |
| The same, column by column | 0.18 |
| **As each chunk arrives, while it is in the cache** | **0.09 to 0.10** |
| That with AVX2 for the XOR | No gain: it waits for the cache, since the parity of a full extent is 1 MiB |
| That with at most 64 columns | 0.02 less, but mends runs of only 256 KiB |
| That with each chunk's checksum combined from its blocks' | 0.03 less. Not done. |

With two copies that is 0.2 s for each GB of a whole version. All processes together take about 60 s for each GB in `halvard`, so it is 0.3% there. In `bulk`,
which has only two replicas to serve, they take 3.3 s, and it is 6%. A sparse version pays only for its deltas and for compaction. A full extent's file is 3.3%
longer, and a small delta's 12 KiB.

## What the checks found

The simulation now lets one block of any file rot at any time, and counts that as no loss at all. It also deletes files under running stores. Before chains were
read back for each commit, 12 of 100 seeds failed without the look at the files, and 20 without the mending.

Its first run with those faults failed twice because the judge didn't count a delta in memory on top of a mendable file. A spare that had been deleted would have failed the next write,
which now takes a new file.

Chaos got the same faults, but it did not catch a store that never looks at its files, in one run
of five faults. The likely reason is that it lists the disks between faults, when repair has been. So only the store's own tests guard that look.
