# A pass outlasts its pace, and one publish waits for the rest

**Found by** the simulation, while its disks were faulty: see below.

**Symptom.** One sync took 43.7 s among others of 14 to 17 s.

**Cause.** The pace goes by the last pass and by the time that the running one has taken, and [its gap is bounded](../saving-when-it-is-due.md#what-went-wrong). A pass of 113 s was followed by one of 168 s, which began with the trail two thirds full.
The trail filled, and the next answer was held until the pass ended.

**Fix.** None yet. The gap could follow the room that is left when a pass begins, or stores could say how far a pass has come.

**The simulation's part.** Its disks charged a task for its bytes only at that task's next piece of work. Once each call had a task of its own, a put had no next piece, so writers outran the disks, and passes paid for them. Its disks now hold back each result until its bytes are paid for.
