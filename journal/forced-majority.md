# Numbers after a forced majority

## The problem

A survivor that had missed versions 5 and 6 gave those numbers out again. One reader got two contents for 6, and its
`fetch(after=6)` slept through two new versions. The survivor can't know what it missed, not even which models exist.

## Options

| Option | Why not |
|---|---|
| Ask the stores for the highest numbers | They know publishes and not numbers, and may be lost too. |
| Reserve numbers ahead in the log | The survivor may have missed the reservation. Waiting for all voters makes one dead voter stop commits. |
| Leap to the wall clock | Unreadable, and it trusts a clock. |
| Commit the survivor's newest version again under a high number | Old weights would pass for new ones. |
| **Each force opens a band of 10^12 numbers, for the models that exist** | Chosen. 1000000000001 reads as "first force, first version", and 9,000 forces stay under 2^53. |

A force has since come to start [within its band by the clock](bugs/second-restore-reuses-numbers.md).

An explicit `version=` can stray into a later band. So each stamp says how far the numbers have reached, and a force that
has not led yet goes above whatever a store reports. A model that counts from 2^52 up leaps by itself, so that it doesn't
take the others past 2^53.

## Models that the survivor doesn't know

They all leap again since release 0.4.0 ([why](bugs/force-gives-a-number-twice.md)). This section is about the rule in between.

At first they all leapt too, which is the only rule that can never reuse a number. But then every new model starts at
1000000000001 for ever and refuses `version=5`, even after a force that lost nothing. So they leap only on a sign of loss: a
doubtful last entry, a caller whose stamp is past the survivor's log, or a store with extents of a group that it lacks. The
sign is committed before that call is served.

At first a new model's writer waited at `open` until each store had sent an inventory, for up to 8 s. A test then got number 1
twice, rarely and under load. A heartbeat is made once and then tries for up to 10 s to find a leader, so the first inventory
that the survivor got could be older than the lost commit. That cause was
found by reading: 200 more runs under load passed, and a test that replays such a heartbeat always failed. Reading for more of the kind found two: a model that was
configured first no longer counted as new, and stores that started after the 8 s could take the commit before they had reported.

| Option | Why not |
|---|---|
| Count a heartbeat only if it was made in the new era | It takes two rounds, and the holders of the commit still race it. |
| Leap whenever two stores are silent | The lost voters are mostly stores too, so nearly every force would leap. |
| **The leader asks each store, when a new model is about to get a number** | Chosen. An answer is newer than its question. |

A store that is silent is asked until 8 s after the leader began, and once more for each new model. A holder has to answer before it
confirms, with no limit. A heartbeat can still show a loss, but no longer rules one out.

What is given up: a model that was born on the lost voters, with its extents only on lost stores, and seen by no process
that calls in time, starts from 1 again. A client that saw it notices by the writer group, since a lower number never comes
from a later era, and gets an error. A new client can't tell.

## Two forces

A second survivor may never have heard of the first force, and picks the same band. At its start it looks just like a
backup taken right after a force: alone, not yet led, and told of an equal or higher era. One must go higher and the other
must give way. The wall clock of the force decides: only a later one goes higher. If a clock is behind, the voter stops
and asks to be forced again, and the second force passes all that it has heard of.

Voters that were left out keep their logs and stay out. Dropping them automatically would let one mistaken force destroy
the real catalog.

## The survivor's last entries

This section is superseded by [parked commits](parked-commits.md).

We assumed that the survivor's log is a prefix of the truth. The 14th seed of the simulation showed otherwise: a deposed
leader had an entry that the others had replaced, and the force gave it their number.

| Option | Why not |
|---|---|
| Drop what isn't known to be committed | It loses an acknowledged version when the leader dies before telling the survivor. |
| Keep it unless a store has seen a later leader | The stores hear of a leader up to a heartbeat late. |
| **Apply it after the leap** | Chosen. The contents stay, under a new number. |

That needs the commit index on disk. A sync for it would be a second one for each commit. It rides along with the next
append, and is also written unsynced to a small file, so it is exact unless the power failed.

The first version put those entries into the forced snapshot. Then 6 of 100 seeds failed: a force that later went higher
left them in the first force's band. They now stay entries until the survivor leads.

## `latest`

Raising `latest` to the start of the band would keep it growing for everyone, but no worker could start until the next
commit. So it is the survivor's, and each client remembers the highest number that it has read, and refuses a lower one.
A node doesn't, since it also reads for clients that have seen nothing.
