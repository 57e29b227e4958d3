# A pass outlasts its pace, and one publish waits for the rest

**Found by** the simulation, while its disks were faulty: see below.

**Symptom.** One sync took 43.7 s among others of 14 to 17 s.

**Cause.** The pace goes by the last pass and by the time that the running one has taken, and [its gap is bounded](../saving-when-it-is-due.md#what-went-wrong). A pass of 113 s was followed by one of 168 s, which began with the trail two thirds full.
The trail filled, and the next answer was held until the pass ended.

**A second cause.** With today's simulation, disks that became six times slower in mid-run stopped one sync for 86 s, among others of 5 to 15 s. A pass that nobody waited for had run for 57 s when a new round overtook it, as happens once a caller waits or a store has trouble.
The new round goes on with the same reading, but the pace's clock began again. So the trainer went at full speed into the last third of the trail.

**Fix.** The clock goes on through an overtaking. The worst sync of that story takes 28 s, and the steady ones 15 to 19 s. Three other stories, with disks that became 4, 6 and 10 times slower, had no stop before or after.
`a_pass_that_is_overtaken_goes_on_slowing_the_trainer` tests it.

**What remains.** The trail was 99% full in that story, so a pass that is longer still would fill it. Three rules that follow the room which is left were tried on the story, without the fix:

| The share of the trail for one pass | Worst sync, s |
|---|---|
| As it is | 86 |
| No more than the room that is left now | 75 |
| No more than 0.6 of the room when the pass began | 79 |
| No more than 0.4 of that | 25, but the steady syncs take 16 to 25 s where they took 13 to 15 |

None was kept. Only a store that says how far its pass has come would let the pace be both even and no slower.

**The simulation's part.** Its disks charged a task for its bytes only at that task's next piece of work. Once each call had a task of its own, a put had no next piece, so writers outran the disks, and passes paid for them. Its disks now hold back each result until its bytes are paid for.
