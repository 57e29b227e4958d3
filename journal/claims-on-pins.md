# Claims on pins

## The problem

A pin can't always name its version at once. An unsaved version may yet be lost, and a saved one may be damaged. Three orders of the steps had each lost data.

| Order | What went wrong |
|---|---|
| Move the name, then read back | [Retention deleted the sound version](bugs/failed-pin-move-deletes-the-sound-version.md) before the call raised `Lost`. |
| Read back under a lease, then move the name | [A timeout let the version go](bugs/interrupted-pin-move-loses-its-version.md), and [a slow move undid later calls](bugs/earlier-pin-move-undoes-a-later-one.md). |
| For an unsaved version: promise it the name, and cancel the promises to newer ones | [Its loss left nobody with the name](bugs/lost-pin-cancels-a-publishs-pin.md). |

The second was the fix for the first. Its wrong guess was that a call which hasn't returned has promised nothing. But the manual promises the version from the call's start, and the log's order decided nothing any more.

## The rule

A call that can't name its version at once logs a *claim*, which keeps the version. Claims to one pin are in the order of the log. One that is fulfilled ends those before it, and one that fails ends no other. `unpin` ends them all.

A claim on an unsaved version is fulfilled by its saving. For a saved one the leader has the holders read it back, and logs the verdict. A new leader finds the claims in the catalog, so the caller may die. The verdict names the call that it is for, so it can't decide a later one.

Other options, none of them built:

| Option | Why not |
|---|---|
| Move the name at once, keep the old version, and move back after a loss | Followers would be sent to a version that can't be read. |
| Read back first, then log the move only if the pin is unchanged | It mends the order, but a timeout still keeps nothing. And a trainer that moves the pin in each step would starve every rollback. |
| Log the claim, and let the client log the verdict | After a timeout the version would be kept for ever, without its name. |

## Moving back

A move to the version that still has the pin calls the earlier moves off. At first it did that only after its own read-back, so [the mistaken version was released meanwhile](bugs/moving-back-still-releases-the-wrong-version.md).
Ending them as it is logged would be the table's third row again: if the pinned version turns out to be lost, the sound one has been let go. So they are *held back*. They keep their versions, and the last that is ready gets the name if the move back fails.

## The ends of a cluster

A claim outlives its caller, so whatever ends or forks the log must deal with it. Both were missed at first.

- [`job finish`](bugs/job-finish-drops-a-promised-move.md) waits for the claims that were logged before it.
- [A force or a restore](bugs/force-lets-an-earlier-move-delete-the-pinned-version.md) can't know which claims a later call has ended, so it lets none take a name away.

## A rack that is away

A trainer may move a pin in each step while no version can be acknowledged. If each claim kept its version, the disks would fill. Such claims used to be cancelled by the next one, which is the third row above in another form.
Now a claim only stops keeping its version once a newer one that has been read back has a later claim. If its version is still there when it is acknowledged, it gets the name.

## A claim without a version

At first an overtaken claim went with its version, so [its caller was answered before the pin had moved](bugs/wait-returns-before-its-pin-moves.md).

| Option | Why not, or why |
|---|---|
| A deleted version waits while any later one that awaits a rack has a claim | One that was acknowledged long ago would wait again in each outage. |
| One entry for each pin, with the range of its deleted versions | The same, within the range. And a loss would make every version in it too old to tell. |
| Keep 256 claims, and refuse to answer for older ones | A trainer that pins each step of a long outage couldn't close, though nothing was lost. |
| **Keep 256 claims for each pin, and merge the oldest into a range** | Only this was built. A range waits for its last claim. If that fails, its versions are too old to tell. |

Such an *orphan* ends like any claim, when a later call decides on the pin. If no later claim is left, it fails, and its version is lost. A force that diverts the later claims does that too.

A move that is held back still returns once its version is sound. The later move back has then taken its place, unless that fails.

## Stores that are down

The read-back used to pass over a store that was [down](bugs/pin-returns-while-no-store-has-a-copy.md) or [slow](bugs/pin-ignores-damage-that-a-slow-disk-reports.md), since waiting would let one sick disk stop every rollback. That took the name's move and the call's return for one moment. They are now two:

- The name moves once each part has a sound copy, and no working store has an unsound one. A rollback therefore takes effect with a store or a rack away.
- The call returns once all copies are sound and in their racks. Repair replaces a holder that it waits for, as for a wait for saving.

The leader remembers which copies have passed while anyone waits, so the sound stores read once, however long another is away.

## What it costs

A move to a saved version takes two entries, where the lease and the move took three. With two stores and one down, or with one of two racks away, `pin` ends in `Timeout` although the pin is set.
Between the name's move and the call's return, the old version may be gone while the new one has one proven copy.
