# What the fixes of 0.4.0 cost

Each `bug-*.md` gives its own fix's cost. This page has what they cost together.

## Speed

Release 0.3.0 and this code ran in turn, three times each, on one machine with 32 AMD EPYC cores that ran nothing else. The code had the
fixes to stores, voters, clients and security, but not yet those to the leader's loop. Each figure is one run's median sync, from its
second version on, in the order of the runs. No run had a wrong byte or a failed read.

| `reshard bench` | 0.3.0, s | This code, s |
|---|---|---|
| `real-slice --link-mbit 2000 --versions 6` | 0.556, 0.552, 0.584 | 0.509, 0.455, 0.505 |
| Its first version | 10.2, 10.2, 10.5 | 8.8, 8.9, 9.0 |
| `halvard --link-mbit 375 --versions 3` | 6.65, 6.63, 6.78 | 6.67, 6.80, 6.60 |
| `small-version --versions 201` | 0.0057, 0.0057, 0.0063 | 0.0060, 0.0056, 0.0063 |

`halvard` and `small-version` are within each other's ranges. The gain in `real-slice` is that of the release's other changes, which this
comparison doesn't separate from the fixes. The three commands together took 67 to 69 s, against 51 to 54 s. That time is outside the syncs. It lies in
`small-version`, was there before the fixes, and fits the benchmark's new call of `wait_applied` after each of 201 versions.

A second comparison, made in the same way, had the fixes to the leader's loop too. It adds the Python and PyTorch layers, which the benchmark's own ranks don't use.

| | 0.3.0, s | This code, s |
|---|---|---|
| `real-slice`, as above | 0.533, 0.519, 0.518 | 0.473, 0.441, 0.455 |
| `bench/scripts/torch_sync.py`: sync | 0.243, 0.328, 0.293 | 0.339, 0.363, 0.361 |
| The same: trainer blocked | 0.038, 0.036, 0.034 | 0.064, 0.066, 0.060 |

So a sync through `reshard.torch` takes about 0.07 s, or a quarter, longer there, and the trainer is blocked for 0.03 s more. The likely cause is that each
tensor's storage is swapped out and back around a copy, so that no other thread can free it. We did not time that change alone.

A third comparison set that code against the code with the later fixes, of which [the reading back](bugs/damage-beyond-parity-is-inherited.md) and the
[votes that outlive a rank](bugs/rank-dies-in-the-vote.md) are on the sync's path.

| | Before them, s | With them, s |
|---|---|---|
| `real-slice`, as above | 0.474, 0.457, 0.485 | 1.656, 1.604, 1.667 |
| The same: worst sync | 0.486, 0.526, 0.501 | 1.827, 1.941, 1.968 |
| `halvard`, as above | 6.59, 6.70, 6.67 | 6.58, 6.71, 6.63 |
| `torch_sync.py`: sync | 0.296, 0.348, 0.327 | 0.327, 0.327, 0.343 |
| The same: trainer blocked | 0.062, 0.063, 0.060 | 0.065, 0.061, 0.063 |

So sparse syncs take three and a half times as long there, and the others are within each other's ranges. The second read of a spill file and
`iter_weights`' temporary file were not timed.

A fourth comparison added the [second sync of each write to a voter's log](bugs/live-backup-restored-after-a-crash.md), the [referee](bugs/rank-dies-in-the-vote.md),
and the room that stores keep for compaction.

| | Before them, s | With them, s |
|---|---|---|
| `real-slice`, as above | 1.670, 1.610, 1.683 | 1.678, 1.791, 1.700 |
| The same: worst sync | 1.920, 1.882, 2.008 | 1.965, 1.976, 2.013 |
| `halvard`, as above | 6.57, 6.59, 6.57 | 6.59, 6.67, 6.66 |
| `torch_sync.py`: sync | 0.273, 0.341, 0.378 | 0.349, 0.384, 0.349 |
| The same: trainer blocked | 0.060, 0.062, 0.072 | 0.067, 0.071, 0.062 |

The medians are 1 to 2% longer, and the ranges overlap or touch. The calls that a send to vLLM gained were not timed.

A fifth added the [voters' copies of the list of readers](bugs/stale-census.md), and the checks on late disks.

| | Before them, s | With them, s |
|---|---|---|
| `real-slice`, as above | 1.798, 2.186, 2.109 | 1.832, 2.136, 2.080 |
| The same: worst sync | 2.01, 2.81, 2.73 | 1.97, 2.65, 2.49 |

All of it together, against the last release:

| | 0.3.0, s | This code, s |
|---|---|---|
| `real-slice`, as above | 0.528, 0.592, 0.557 | 1.596, 1.666, 1.858 |
| `halvard`, as above | 6.56, 6.57, 6.50 | 6.55, 6.66, 6.59 |
| `small-version --versions 41` | 0.0063, 0.0068, 0.0076 | 0.0096, 0.0065, 0.0086 |

## Availability

- A majority of voters whose folders were copied waits for an operator.
- A holder that falls silent keeps its version for an hour, even if publishes then get `Full`.
- A reader that [dies without a sign](bugs/dead-readers-hold-waits.md) holds up waits without `count` for an hour.
- A cluster's only voter needs an answer from another node before it starts, and waits for a store to have seen each commit.
- `status --check` fails until every store has reported to the present leader.
- A leader whose disk hangs, or that can't commit, steps down, which costs an election.

## Format and protocol

The protocol's version went from 3 to 6, and the stored format from 2 to 3. The upgrade stops all nodes, and earlier
releases refuse the folders afterwards.
