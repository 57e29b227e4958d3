# Stores archive the difference from the last archived version

## The problem

A run lasts for weeks, and many clusters last only for one job. A version could leave only through `export`: one host read all 140 GB, and wrote all 140 GB again for each version that was worth keeping.
An archive must cost about the change, as a sync does. It must also never cost the sync anything, even when the bucket is dead.

## What goes up

| Option | Why not, or why |
|---|---|
| Each version whole, as safetensors | Any tool could read it. But it is 140 GB for a change of 2 GB, and somebody must gather each tensor from 256 ranks' extents. |
| The stores' own files, base and deltas | It needs no computing. But every Nth version then takes all N deltas, even of elements that changed back, and N times the requests. Compaction frees deltas after about 32 versions, so a larger N, a rare pin or a slow bucket means a new base. |
| Download the last archived extent, and compare with that | The cluster keeps nothing more. But each archived step reads the whole model from the bucket. |
| **Keep the last archived version, and compare with that** | Chosen. It is one delta for any N, whatever compaction has done, and also across a revert or a relaunch. It costs up to one more version on the disks, and two local rebuilds of each extent. |

If the base is the version just before, and the store has read the writer's delta back, that delta goes up as it is. An extent that hasn't changed costs two small reads and no upload.

A chain ends at 128 deltas, or when its deltas add up to the extent's length. The second bound keeps a restore under twice the model, and the bases under the deltas' own cost. I first meant to take the stores' 32.
With deltas of 1.5% that would spend 3% of the model a step on bases, and so triple the cost. Each header lists its ancestors, since following 128 parents one by one would take 128 round trips for each extent.

## Names

My first plan named an extent's object by its digest in the catalog. That fails on a revert: version 7 has version 3's digests, and goes up as a delta on version 6, which rests on version 3. The base would be overwritten by a loop.
So a name is the hash of the object's header, which has its ancestors. A retry, a deposed leader or a slow store can then only write the same bytes again, and no conditional put is needed.

Clusters and removed models are kept apart by a random *series*, drawn when the URL is set. A lock object that claims the prefix was the rival. But jobs that follow each other must share a prefix, and a job that is killed never releases its claim.
The price is one new base for each job.

At first "the newest" meant the highest number of the series that began last. But switching an archive off and on begins a series with only the old pinned versions, and a restore would then have gone back in silence. It now means the last commit, and overlapping series are refused.

## A dead bucket

Retention keeps 8 waiting versions. When a ninth comes, the second oldest goes. Dropping the oldest would abort the upload in progress each time, so a slow bucket would never get one whole version. Dropping the newest would lose the one that a job wants at its end.

A count doesn't bound bytes: 8 dense versions are 8 models, on disks that were sized for 4. So the archive also yields, as silent leases do, when a writer reports full stores. That stalls one publish for the 5 s after which a writer reports.

A failing archive is no "problem" in `status --check`. Rolling restarts wait for that check, and giving the stores new credentials takes a rolling restart.

## Restoring

| Option | Why not, or why |
|---|---|
| The stores download | It would use every store's link. But any writer could then read any bucket that the stores can, unless only administrators restored. It also needs a second way to commit. |
| Assemble tensors, and import them | It needs a window of extents from every rank in memory, and changes the layout. The returning trainer would store a second base. |
| **The command is all ranks of one writer group, with the archived layout** | Chosen. Extents pass through as they are, 12 at a time, by the usual put, commit and save. The caller's own credentials read the bucket. One host's link is the limit. |

Setting an archive does use the stores' credentials, so only an administrator of all models may do that.

`reshard restore` already founds a cluster from folders, and `import` takes checkpoints, so the command is `reshard archive restore`. A missing object or bucket must not give `NotFound`, since a job's script takes that for "start from scratch".

Downloads have no checksum of their own. At first one bit that flipped on the way counted as a damaged archive, also for repair. An object is now damaged only after three wrong downloads.

## What it costs

The goals were 80% of a plain parallel client's rate, and syncs under 10% slower. The [figures](earlier-figures.md#the-archive) are in the manual.

- **Bytes.** Every tenth of 40 versions of 800 MiB, with 0.024% changed in a step, took 804.6 MiB. Restoring one took 786 MiB of memory, while a store was killed.
- **The first measurement met both goals only in part.** Where the link is the limit, a whole upload had 95% of `curl`'s rate. With no limit it had 27%. Archiving every step slowed the median sync by 0 to 6%. But a sync that began during a whole upload took 0.1 s longer, and 0.5 s longer on the shared link.
- **Two flaws of that measurement.** The upload began while the server was still writing `curl`'s bytes to the disk that the stores read. And the server's own parts talked over the throttled link, where no pause of a store can stop them. The script now avoids both.
- **The second measurement showed that the first flaw wasn't the cause.** A whole upload has 93% of `curl`'s rate on the link, and 82% with all files in memory, but still 24% on the disk with no limit on the link.
  So the loss comes with the disk, which the stores read while the server writes to it. It isn't the disk's reading rate alone, since the throttled run read the same files faster. I haven't traced it. The next thing to try is reading a base in one call, and not a MiB at a time.
- **A sync beside a whole upload still loses 0.26 s on a full link,** and 5 to 11% otherwise. Archiving every step costs at most 4%. My guess is the kernel's buffers: 24 sockets of 4 MB take 0.2 s to drain at that rate, whatever the stores do.
  `TCP_NOTSENT_LOWAT` on those sockets is untried.
