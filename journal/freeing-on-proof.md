# Freeing on proof, and answering for all that a store has

## A gap in a chain freed its base

Two stores were stopped. One lost an old delta, and a bit went wrong in the other's base. Every file was still right somewhere, but
12 s after the start four versions were gone: the first store had deleted its good base. Its version was long dead, and the only
thing that said "a later version rests on this" was the header of the delta that had been lost.

A running store can't make that mistake, since it keeps every link in memory whatever happens to the file. So only files that
were found at a start are in doubt.

| Option | Why not, or why |
|---|---|
| Keep everything while a nameless file exists | Misses a file that was deleted outright. |
| Keep what lies below a delta whose parent is missing | Needs no help, and is kept. But if the newest deltas are the missing ones, nothing on the disk hints at them. |
| Keep every earlier extent with the same index, whenever it was written | Another model's old writer group goes on publishing "earlier" extents, so one lost pinned version would fill the disk. |
| Have each delta name its base | A new format, no help to old files, and no help when the newest deltas are gone. |
| **Keep the files found at the start that lie below a gap, or below a delta that the leader says this store lacks** | Chosen. It is bounded by what was on the disk, and needs one list from the leader after each start. |

The first version kept those files for as long as the store lacked anything. The simulation failed 5 of 100 seeds on files that were
never deleted, below versions that were lost for good. The leader then left out what repair had given up on. That [lost versions](bugs/missing-permission-deletes-bases.md), and was undone. It also opened a second hole:
repair gave up without asking the store that held only the base, since it listed nothing of the extent. Such a holder is now a source.

Repair had the same blind spot. A store's account of a chain ends at its first gap, so two stores with gaps in different places never
heard of each other's older files. Repair now asks again from each state that nobody has described.

## Bytes that were handed over were called lost

A store that took a chain over listed only the new delta. When both old holders then died, the leader knew of no copy of the earlier versions,
though a restart of the third store brought them back, because a start lists every file. Worse, compaction soon freed the base.

Reporting those states apart from the listed ones would have fixed the first half. Listing them fixes both: the files stay until the
leader has checked two other copies, as any surplus copy does. The price is that check, which reads both holders' chains once. A state
that is freed that way and stays as an ancestor is still reported, as a source for repair.

## Repair read a chain once for each version

An order to repair made the store read back all that the version rests on, since old files may have been lying around. With 150 versions on
a few bases, that read 20 times what it mended.

A cache of recent checks with a fixed lifetime fails both ways. Repair takes all extents of the newest version first, so it comes back to a chain
minutes later. And the check before a surplus copy is freed must be newer than the move. The leader knows when each need arose, so the order
carries that age, and a file that was written or read back since isn't read again. Delay on the way only makes the test stricter.

## Checks that had been loosened

| Check | Now |
|---|---|
| A copy on a damaged chain counted as a copy. | Chaos demands two undamaged copies of every later version. The simulation accepts one that parity mends, and excuses no damage from before the ranks were done. |
| Two damaged copies were read only once the leader knew of both. | They are read right after the start again. |
| A moved copy may stay while a later version on that store rests on it. | It stays so: the later version can't be read without it. Chaos no longer excuses deltas from before that version's base, nor any copy that the links of a chain in memory don't lead to. |
| The mutant `chain-search-passes-a-later-base` survived. | It hid twice. A failed step of the climb tries the next state whole, and the other store mended the chain by itself. The mutant now takes out that retry too, and its test drains the other store. |

One more seed said that an extent had no good copy left. A double fault had hit one holder and the store that a copy was moving to, and the move then
committed. The bytes were still on the former holder, whose copy goes only after a reading back. The judge now accepts that one case, and still demands the bytes.
