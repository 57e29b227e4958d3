# Disk writes

## The problem

A version commits once every extent is synced on two disks, so on fast links the disk sets the commit time. The store
has each extent in its own memory already. A buffered write copies it into the page cache, where nothing reads it.

The design also expected reused files to be much faster than new ones: its probe had 1.9 GB/s against 0.24.

## What was built

Commit `6b41267` has every variant behind `RESHARD_DISK_WRITES`, and the script that gave the figures:

```sh
cargo build --release && python3 bench/scripts/disk_writes.py target/release/reshard
```

| Choice | Variants |
|---|---|
| How bytes reach the disk | *Buffered*: `pwrite`. *Direct*: one `pwritev` with `O_DIRECT`, from the buffer that received the extent. Both end with `fdatasync`. |
| Which file | *New*: created for each extent, with a sync of the folder. *Reused*: a freed file of the same length is overwritten. *Prepared*: reused, and an idle store fills a file with zeros if none is free. |

## Figures

An otherwise idle 32-core AMD EPYC VM, ext4 on one virtual disk that both stores share. Three rounds, each running all
variants in turn. 16 writers publish 403 MB to two stores over loopback, 0.7 s apart. The times are `commit_s` of
versions 2 to 9.

| Variant | Median of each round, ms | Worst, ms | Stores' CPU for a version, s |
|---|---|---|---|
| **Direct, prepared** | **191, 210, 215** | 401 | 0.51 to 0.55 |
| Direct, reused | 231, 232, 242 | 338 | 0.55 to 0.58 |
| Direct, new | 237, 230, 245 | 378 | 0.52 to 0.55 |
| Buffered, prepared | 361, 316, 329 | 420 | 1.00 to 1.29 |
| Buffered, new | 273, 269, 257 | 401 | 1.05 to 1.13 |

The CPU includes receiving and checking 806 MB. With one 4 KiB tensor, 200 versions a round, no variant stands out:

| Variant | Median commit, ms | 99th percentile of publish to read, ms |
|---|---|---|
| Direct, prepared | 3.22, 3.31, 3.19 | 7.41, 6.75, 6.86 |
| Direct, new | 3.64, 3.49, 3.79 | 7.32, 7.80, 7.98 |
| Buffered, prepared | 3.80, 3.04, 3.48 | 7.21, 6.35, 6.78 |
| Buffered, new | 3.55, 3.45, 3.72 | 6.63, 7.82, 6.86 |

## The choice

Direct writes into prepared files. They commit a third sooner than the buffered writes that came first, for half the
CPU. Reuse with preparation is worth about 12% more. Preparing writes a file twice, but only while the store is idle and
the model has not yet reached its retention.

The eightfold gain from reuse did not appear: with buffered writes, new files were the *faster* ones, and we didn't find
out why. A virtual disk has its host's cache behind it, so a real drive may rank the close variants differently.

## Details

- The file's format and length are unchanged. The last part of a block goes through the page cache, and so does
  everything if the file system refuses `O_DIRECT` or its alignment. Any other error fails the write, and a file whose
  write or sync has failed is deleted.
- Frees arrive with heartbeats, twice a second. A group that publishes more often needs several spare files at once, so
  surplus ones are kept for 2 s.
- The first read of an old version now comes from the disk, never from the page cache. Reads stay buffered, since
  several demands may read one extent.

## A small version

The target is 10 ms at the 99th percentile from publish to read, for one 4 KiB tensor on three nodes. It was met without
tuning. On the same machine, with `reshard bench small-version --versions 201` and the options shown:

| Setup | Median, ms | 99th percentile, ms | Worst, ms |
|---|---|---|---|
| Three voters, two of which store, and a stager | 5.1, 5.4, 5.1 | 7.4, 6.8, 6.9 | 8.1, 7.8, 7.1 |
| `--stores 3 --no-stagers`: three nodes, none on the clients' hosts | 4.5, 5.2, 4.9 | 5.7, 7.7, 6.7 | 6.2, 10.1, 7.3 |

Of the first row's 5.1 ms, 3.2 are the commit and 1.9 the read. No timer is on the path. Three syncs follow each other:
the extent, the commit's log entry and the hold's. The copy in `publish` takes 0.03 ms. The next saving would be to put
waiting readers' holds into the commit's entry.

The target needs free cores. At a load average over 100 on 32 cores, before direct writes, the two setups had 99th
percentiles of 26 and 22 ms.
