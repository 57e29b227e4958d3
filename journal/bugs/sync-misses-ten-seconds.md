# Open: the real job doesn't always sync within 10 s

## Found by

The documents admitted it.

## How it showed

The aim is that every reader has a version within 10 s of the first `publish`. On [96 VMs](../../docs/reference/performance.md#the-real-job) whose links
carried 127 MB/s, steps of 2% and 10% met that. A first version took 60 s, and steps of 60% took 10.8 and 20.3 s. One of three steps of 30% took 13.2 s.
No run had a wrong byte or a failed read.

## Cause

There are three.

**The link.** It carries 1,270 MB in 10 s, and the busiest reader host wants 8,913 MB.

| Version | That host needs, by the test, MB | A host received in the real runs, MB | Fits |
|---|---|---|---|
| 2% changed | 110 | 111 | Yes |
| 10% | 395 | 396 | Yes |
| 30% | 880 | 881 | Yes |
| 60% | 1,306 | 1,306 | No |
| The first | 8,913 | 8,780 | No |

**The first step at a higher share is slow before its commit,** though its bytes may fit. That is the 13.2 s, and it is
[not traced](../sparse-deadline.md#the-misses).

**Stores [read their chains back](damage-beyond-parity-is-inherited.md) before each sparse commit,** which they didn't in those runs. Each has 9 GB, so a disk
that reads under about 1.2 GB/s misses the 10 s even at 2%. This is worked out, not run. We kept it, since a lost version is worse than a late one.

## Fix

None. A first version needs links of 0.9 GB/s, and disks to match. Nothing has run at this size on such links.

## What was tried or weighed

- [Masks and layers](../dense-deltas.md) and [owners](../owners.md) brought 10% from 9.6 s to 4.8, and made deltas of 30% and 60%, which used to go whole.
- A tighter code can't mend 60%. By the test's odds, which elements change and by how much has an entropy of 2.27 bits for each element, or 1,265 MB for
  that host. That would fill the link for all of the 10 s, and leave no time to compare, commit or patch.
- Compressing a first version can't either. It would have to shrink to 2.3 bits for each bf16, whose sign and mantissa alone are 8 nearly random bits. This was worked out, not run.
- I expected bytes to grow with the share, and they don't quite: a step in which every element moves needs 1,246 MB, less than at 60%, since it needn't say which
  ones moved. So the test's densest case draws the weights anew.

## Test

`python/tests/test_deadline.py` reads no clock, so a busy machine can't fail it. It takes the host's demand from `reshard plan halvard-real`, and the share of it that
must travel from a real reader of a small model with the same kind of steps. The cases of 2%, 10% and 30% pass. Those of 60%, of new weights and of a first version are
expected to fail. A pass shows only that the link is not in the way, so no test shows the other causes.

## Cost

None, since nothing was changed.

## Measured at default settings

Release 0.4.0 has since run [on 12 machines](../../docs/reference/performance.md#the-real-job) with the real job's bytes on each, links of 276 MB/s and 2% changed. The reading back
took an undisturbed sync from 1.5 s to 4.0. The run also showed a fourth cause: a killed store (13.7 s), a paused leader (18.3 s) and a relaunched trainer (20.2 s) each
make readers wait while stores copy or receive their whole share. In each case all but 0.4 s came before the commit.

A relaunched trainer now [fills its snapshot](../filling-the-snapshot.md). Two relaunches still need about 16 s at the real size if they publish at once: one in [a new layout](../origins.md), and one on hosts whose stores lack its chains.

[On twelve machines](../syncs-on-twelve-machines.md), a killed store and a paused leader now stay well under 10 s. A relaunch during repair still took up to 11.8 s.

That relaunch read the chains that repair had moved over the link. It now [uses the bases on its own host](../returning-stores.md).
It still took [9.5 to 11.0 s](../returns-on-twelve-machines.md), and gets slower as the chains grow.

That fill had two threads, beside four that were saving. It now has eight, and [saving waits for it](../quicker-fills.md).

[On 96 machines](../the-real-job.md) that relaunch then took 3.7 s, and no sparse sync took 10 s. A first version and a relaunch on other hosts still do.
