# A catalog with many pins, or much metadata

With 8,000 pins a fetch took 55 ms, against 1.5 with few. With 200 versions of 1 MB of `meta`, fetches of another model stalled for 2 s every 256 reads.

| Cause | Change |
|---|---|
| Every release and commit tested each version against each pin. | Pins are indexed both ways, and each change names the versions that it may have let go. |
| Every 512 entries rewrote the whole catalog, and a read is two entries. | A snapshot waits for one entry for each 4 KiB of the last one, so its share of a read is at most 8 KiB on a voter. |
| A snapshot over 2 GiB can't be sent to a new voter. | The leader refuses versions and pins past 1 GiB. The catalog itself can't, since old entries must replay alike. |

`python bench/scripts/ageing.py pins 800 8000` and `meta 20 200`: three nodes, a debug build, and a machine with a load of over twice its cores, so only the ratios mean anything.

| Pinned versions | Median fetch, ms | Of another model | Median publish, ms | Written for a fetch on all three voters, kB |
|---|---|---|---|---|
| 800 | 5.8 | 5.6 | 12.1 | 151 |
| 8,000 | 6.0 | 4.9 | 9.0 | 167 |
| 20, with 1 MB each | 5.6 | 5.9 | 11.0 | 147, and 327 over the 1,500 reads that met a snapshot |
| 200, with 1 MB each | 8.7 | 8.4 | 10.5 | 153 |

That left three things: a ratio of 1.55 for `meta`, 150 kB for each read, and two fetches of about 2 s that no snapshot explained.

## The ratio was the method's

The script measured one size after the other, on a machine whose load kept changing. It now runs a cluster for each size, and they take turns. The same code then gave 6.69 and 6.71 ms.
It did find two calls that grew, which I hadn't been timing:

| Call | Cause | Ten times the catalog cost | Change |
|---|---|---|---|
| `models()`, `ls`, and each scrape of a voter | The listing copied every `meta` and then dropped it, on the leader's thread. | 12 times for `meta` (39 ms) | It isn't copied. |
| `models()` | Python wants names, and was sent every version. | 8 times for pins | A request for names. |

## What a read writes

`strace` showed nine pages for each commit of the database, whatever it held. A read is two commits on three voters.

| Option | For each read | Verdict |
|---|---|---|
| As it was | 213 kB; 150 kB back to back, where commits merge | |
| Let a release wait for the next entry | 110 kB at best, by arithmetic, and no gain for a read on its own | Not built |
| Fewer tables in each commit | About 120 kB, by arithmetic | Not built |
| Keep holds out of the log | 0 | A new leader could delete under a reader. |
| **A file of 128 blocks in front of the database** | 27 kB; 19 kB back to back | One block and no metadata for each commit. The database takes them all in one. |

A commit never spans blocks, so a torn write can't harm an earlier one, and no user's bytes can pass for a commit. A clean stop empties the file, so
every tool that looks at a stopped voter's database still sees all of it.

## The stalls

The script now syncs a file of its own all the while, and prints how long that took during the slowest call. Over 30,000 reads at 200 MB the slowest took 2.9 s, on a
file system in memory, with the disk's sync at 0 ms. So a snapshot stalls calls for about as long as the two fetches did, and processor time alone is enough: the state was copied four times,
and then written as one record. I can't show that those two were snapshots, since that run kept no trace. The other candidate is the disk: the slowest calls of
short runs often match a slow sync (111 ms against 105). A voter now logs any commit that takes a second.

| Step of a snapshot | Was | Is |
|---|---|---|
| Copy the state | While nothing is applied | The same, but descriptions and manifests are shared and not copied |
| Encode it | While nothing is applied | On another thread |
| Write it | One commit, with the log waiting | Pieces of 1 MB, with the log's commits between them |

The slowest of 30,000 reads is now 82 ms in memory and 130 ms on the disk. The pieces first shared the entries' table, where the database gave every new
entry beside them a page of its own, and a read wrote 60 kB. They have their own table.

## Now

`python bench/scripts/ageing.py pins 800 8000 --calls 1000` and `meta 20 200 --calls 1000`: three nodes, a debug build, and a load of three to four times the 32 cores. Medians in ms, with means in brackets.

| Pinned versions | Fetch | Of another model | Publish | `models()` | Written for a fetch of the other model, kB |
|---|---|---|---|---|---|
| 800 | 4.0 (4.9) | 4.3 (5.0) | 7.3 (9.5) | 0.65 | 20 |
| 8,000 | 4.1 (5.1) | 4.3 (5.4) | 8.4 (19.4) | 0.72 | 28 |
| 20, with 1 MB each | 6.4 (7.6) | 7.5 (8.2) | 7.7 (9.4) | 1.08 | 19 |
| 200, with 1 MB each | 6.8 (7.9) | 6.8 (7.7) | 7.5 (9.3) | 0.97 | 20 |

Snapshots come on top. Over 30,000 reads at 200 MB, which is the worst share, a read wrote 46 to 62 kB. A thousand reads that meet a snapshot are charged 200 kB each or more.

At the limit, with the folders in memory: versions of 1 MB were refused at 1,104 MiB, since the size is measured once a second. No fetch of another model took over 0.25 s on the way.
A voter peaked at 3.6 GB. One whose log was wiped was back in 16 s, and one that was killed in 11 s. Unpinning let publishes go on.

## What is left

- Back to back, the mean publish takes 1.5 to 2 times as long with 8,000 pins as with 800. That is the stores and not the catalog: after each compaction and heartbeat a store
  looks through all its files for what it can free, and for its room, with its index locked.
- `versions`, `ls` and `status` list or count every version, and so grow with their number.
- A voter that is sent a snapshot writes it as one record, which took 5 s for 670 MB. The others go on meanwhile.
