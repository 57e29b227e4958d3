# Checking launches, holds, waits and watches

A model that had written none of this code tried to break each rule once, as a user would. It ran real processes in network namespaces, with a debug build, on a machine with a load of 30 to 130.
It found no lost data and no wrong answer, and two dead ends: [polls by number](bugs/polls-by-number-starve.md) and [a removed version](bugs/reader-stuck-on-a-removed-version.md). Both are fixed.

## The record

[The record's checker](record-check.md) changed only where a rule required it. Ranks draw a launch, new disks and backups are formatted, a watch begins with its first call, waits give `names`,
and the list of readers must be whole only after 12 s without a fault. It also got stricter: a poll has no extra second, each name in `confirmed` is judged, and no watch may fall below
what its client was told. It caught all 34 lies that were planted in one record.

| Profile | Faults | Calls | Commits | Exact reads | Broken promises |
|---|---|---|---|---|---|
| `one` | 10 | 34,584 | 2,467 | 11,155 | None |
| `crash` | 59 | 22,867 | 1,095 | 5,436 | None |
| `planned` | 12 | 31,206 | 2,255 | 10,215 | None |
| `disk` | 22 | 29,565 | 1,373 | 7,982 | None |
| `disk`, with the kinds that the first run never drew: restores, live wipes and damaged logs | 10 | 19,541 | 1,045 | 5,796 | None |

Each ran once. Only the last ran after the two fixes. No profile here fills a disk, so none makes a lease yield.

## What was tried

| Rule | Attempt | Outcome |
|---|---|---|
| Launches | No launch, a chosen name, unequal first steps, a repeated step, a fall after a clean close, and falls in calls that fail for other reasons | Each was refused, and the error said what to write. |
| | A forked rank, and a new process after `rm MODEL` and an election | Both were refused, and the first disturbed no running group. |
| Holds | 16 holders of eight kinds, with and without a node, were cut off. The leader was killed, and a publish needed their room. | It committed after 34 s. The ten leases yielded, and the six holds and staged versions stayed. A second publish got `Full`. |
| | The cut healed. | Reads of the latest and watches took a newer version. Reads by number got `NotFound`, with their arrays untouched. |
| | Twelve processes closed their holds, exited or were killed, most of them as soon as `hold` returned | No hold was left after 45 s. |
| Waits | 21 forms of `count`, `names` and `match`; a revert; a closed and a rebound reader; a pickled `Timeout` | Only readers with that version counted. |
| Watches | Ten ways to tell a `Store` of a newer version between two polls, with and without a node | No watch gave less. |
| Moving on | Eight kinds of read, with two stores killed, cut off or paused | All moved on but for `rm`: after 3.3 s if the stores were killed, and after 9.5 s if they were silent. |
| Imports | Too large, interrupted, killed, or beaten to its number or its pin while it uploaded | The trainer went on each time. A commit fenced it, even in mid-publish. |

## Polls by number

Only `after=` had to become a watch, but calls by number lost their progress too. A number never means another version, so the catalog can add only that it has been removed.

| Option | Verdict |
|---|---|
| Ask again in every call | A documented loop starves, for no fresher bytes. |
| Ask, and give the finished work if time runs out | The answer would depend on the timeout, and no short rule could state it. |
| **Calls with one number count as one** | Chosen. A long call that began before an `rm` finishes too, so this adds no new kind of answer. A refusal is still asked about again, since the number may have been committed since. |

The other costs of [watches](watches.md) stay, since the rule needs them. A pin or the latest can't be fresh, on time and sure to finish at once. A poller that is told of each new version can't return an older one.
Both now say in their `Timeout` what to write instead. Before, the second said nothing, and the first said nothing if its node had the version whole.

## Tests that had been replaced

- The chaos checker dated a watch from the first time that its client ever used that `after`, and the simulation's judge kept a watch open after it had read its version. Both now end it there.
- The replica's polling test had been changed from numbers to `after=`. It is back as it was.
- No test was left of a removed version whose holder's node stops cleanly. That case has joined `test_only_a_holders_own_death_ends_its_hold`.

## Limits that were seen, and left

- A rank that gives no step for a whole epoch shows no fall, so its next step can pair with the last epoch's. Publishing on a closed writer gives no step. That caller gives one step to two states.
- `abandon` gives no step either. In place of a launch's first publish, it leaves the first steps unequal unless the ranks retry that step.
- A holder without a node that dies within 30 s before an election leaves its hold, which fails `status --check` until `reshard release`.
- A `Timeout` can quote a connection's last failure long after it has passed, such as "knows no leader". That was [fixed later](bugs/timeout-quotes-a-failure-that-is-over.md).
- `reshard chaos` reports leaked shared memory if its binary lies on a tmpfs, since the kernel then counts the program's own pages as shared. One run failed that way, with 26 MB. An idle node
  showed 24 MB from a tmpfs and none from a disk, and the same seed passed from a disk.
