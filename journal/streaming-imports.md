# Streaming imports, and exports to a bucket

An import read the whole model into memory, and then copied it into its ranks' snapshots. A model of 140 GB needed 158 GB. The aim was 2 GB for any model, from a disk, a bucket or the Hub,
at 80% of the rate of a plain parallel client.

## Sending

An import now seals its layout itself, and hands each extent to the writer as a restore from the archive does. The extent is dropped once it has its copies, and read again if a store loses one.
No rank closes before the stream has ended, and the stream ends with the check that no file has changed.

The import used to fetch the last version and send deltas. A rank keeps its deltas until the commit, and they may reach half of the model. So extents now go whole, and the stores make the deltas:
a second import of an 87 MiB model added 368 KiB to them. The price is two whole copies on the network, and that `ls` shows no changed share for an import.

## Reading

A layout puts tensors of one shape together, and a file has them by name. So one extent's bytes lie all over a file. Take 4 GiB in 65,536 tensors whose four shapes take turns. These counts are computed:

| Option | Requests | Bytes read | Verdict |
|---|---|---|---|
| One request for each tensor | 65,536 | 1× | At 30 ms each and 32 at once, that is 70 MB/s. |
| Each extent reads across its gaps | about 2,000 | 4× | It grows with the number of shapes. |
| Many small ranks, each read whole | about 512 | 1× | It changes the layout, and a huge tensor still needs cutting. |
| **Sweep the files once, and deal the bytes out** | about 512 | 1× | Chosen. |

A sweep has about two extents open for each shape. Where more than 16 would be open at once, the others wait for a later sweep. A hostile order of tensors then costs time, and never memory.

## One set of rules for folders

The rules that pick a folder's files, and that replace them, [took many fixes](checkpoint-folders.md). They now run over a `Volume`, which is a disk, a bucket or a commit on the Hub.
Those rules often take an error to mean "not there", which is wrong for a failed request. So a remote volume remembers its first failure, refuses everything after it, and the command reports that failure.

In a bucket, a draft is a multipart upload that isn't completed, and the swap has the same steps as in a folder. A lock would need a lease, and a wait after every killed export. (We later took [a lock without a lease](bugs/paused-export-overwrites-a-later-one.md).)
Instead the index is written only if it is still the one that the export saw first. That doesn't cover an export that sleeps in the middle of its swap while another runs to its end, and the guide says so.

We could have completed the new shards before removing the old, so that the prefix always loads. But a loader that takes every `*.safetensors` would then mix two versions.

## Measured

`bench/scripts/transfers.py` moves 4 GiB. SeaweedFS, three nodes and the client shared one VM with 32 AMD EPYC cores, and kept their files in memory. rclone 1.73 had 32 connections too.
The first version gave these rates, in GB/s, as the median and range of three runs:

| | rclone down | Import | rclone up | Export | Import from a local folder |
|---|---|---|---|---|---|
| 8 tensors | 1.97 (1.67 to 2.00) | 1.39 (1.34 to 1.49) | 0.84 (0.82 to 0.96) | 1.02 (0.99 to 1.07) | 1.84 (1.78 to 1.86) |
| 65,536 tensors | 1.96 (1.87 to 2.02) | 1.37 (1.28 to 1.41) | 0.99 (0.94 to 1.04) | 0.89 (0.72 to 0.96) | 1.37 (0.45 to 1.70) |

Small tensors cost an import from the bucket nothing, but it reached only 70% of rclone. Its roofline is the lower of the server's 1.97 and the stores' 1.84, if those don't share cores. Here they do:
on a busy machine, 1 GiB cost the server 2.6 CPU-seconds, the import 3.2 and the stores 7.6, against 3.7 in all with rclone.

A wrong guess was that a rank's four whole extents in flight held it back. With twelve, the import gave 1.23 (1.01 to 1.34).

The import's peak was 0.89 GB for the large tensors and 1.40 GB for the small ones. By arithmetic, the worst order could have reached 2.0 GB, so the limits fell from 18 open extents and 12 being stored to 16 and 8.
The copying also moved off the threads that serve the connections. Neither change has been timed, so [the manual's figures](earlier-figures.md#import-and-export) are the first version's.
With one tensor of 2.4 GB, that version peaked at 0.74 GB for a local import, 0.88 GB for an export and 0.93 GB for an import from the bucket.

A real bucket lies behind a link, which `--link-gbit` imitates. That hasn't been timed on a quiet machine.

Not tried: clearing new pages is 29% of the import's own processor time, so reusing the extents' memory would save about 7% of the total.
