# A store that slows by degrees stops the trainer

## Open

**Found by** a tester (a model).

**How it showed.** A trainer published sparse steps, and waited only for their commits. Over two minutes the disk reads of one of four stores slowed from 12 ms to 400 ms. It kept all its chains and paced every publish. Once the trail was full, one commit waited 111 s, and in a later run 45 s. `status` blamed the stores' disks, and said to add stores. A store that became that slow at once had its chains moved.

**Cause.** A store lags if it takes four times the longest pass of any other (`crates/leader/src/saving/round.rs`). But `Saver::note_answer` raises that figure with every store's time, the slow one's too, and nothing lowers it while the model has unsaved versions. So each pass may take four times that store's own last one.

**Proposed fix.** Compare a store with the other stores' answers in the same round.

**Test.** None. It shows only by times, over minutes. The fix needs one in the simulation.
