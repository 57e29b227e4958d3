# Room is a reason to compact

## The problem

Chains were folded only at their marks, every 32 short deltas. Two stores with `--disk 72MiB` kept one version of a 64 MiB model, and 2% steps
filled the rest with the deltas of deleted versions before any mark came. No delta could then be added, so no mark ever came: every publish failed
for good, over a restart too, while `status --check` passed. The guide's 1.5 shares also had no room for one dense step.

## When to fold

| Option | Verdict |
|---|---|
| Marks closer together on a small disk | The period would have to know the model, the retention and the pins. |
| Fold everything once the disk is three quarters full | A store whose live data is over that line would rewrite every base for every version. |
| **Fold the chain that gains most, until two more publishes fit** | Chains grow as long as the disk allows, so the extra writes are the fewest. It runs in compaction's share of the time. |
| **Fold inside a write that doesn't fit** | Needed as well: frees and the background both follow heartbeats, and a dense step needs far more than two deltas' room. |

A fold gains the deltas between a listed state and the listed one before it. Above a pin it also costs a new base, so it is done only if the
deltas outweigh that. With both, the stores above stayed between 69 and 72 MiB for 80 versions, and no publish failed.

A store keeps 24 deltas for readers that skip, where it kept 8, and those go first when room is tight. They are also cut off where they add up to more than
their extent, since deltas may now be that long.

## What went wrong on the way

- **The overdraft leaked.** A fold could overdraw `--disk` by its new base, before stores [kept room for that](bugs/compaction-overdraws-the-disk-budget.md). The old base became a spare, a hand-over reused that spare without a claim, and
  the overdraft stayed. Stores with 96 MiB reached 166. An overdrawn store now keeps no spares.
- **Hand-overs became an avalanche.** A store took new chains until it had no room for the deltas of its own, refused those, and so sent them on to
  its neighbours. A copied base must now leave room for two publishes' deltas. The writer also shunned a store that
  refused one more chain, and so took all its other chains away for 10 s. It no longer does.
- **Memory can't be overdrawn.** With `durability = "memory"` a store that came within one extent of its limit could never fold again. A delta there now leaves
  room for one base.

## Long deltas

Marks were as close as every 4 deltas. The bytes written for each version, as a share of the extent, are the delta plus one over the period:

| Delta | Period 4 | Period 8 |
|---|---|---|
| 18%, as for masks at 60% changed | 43% | 31% |
| 50% | 75% | 63% |

The least period is now 8. It is worked out, not measured. 16 would have a rebuild read up to 16 extents' worth of deltas into memory.

## When `status --check` fails

Only the store knows that it refused, and only the leader knows models. So the store reports a refusal until it has more room than that publish had, and the
leader drops it once the model has a later version. Free space alone would be the wrong test: the failed publish gives its own room back.

## The size that `plan` prints

Three whole versions, the deltas of the retained ones, a lost store's part, and an eighth free: 4.3 shares for the real job, which used 1.3 in the last release. The alternative was
the worst case of 8.3, which `plan` prints beside it. A delta is taken to be 1.25 times its changed bytes, which random values reach and real steps stay far below.

## A fold that was put off

A tight store puts off a fold for length that would free nothing yet, and only the chain's next delta brought it up again. Once, on an overloaded machine, a test's trainer stopped and the new base never came.
My reading is that the frees were late, so that a fold for room took an older state and ended the tightness. I could not reproduce it. Such a fold is now looked at again after each free.
