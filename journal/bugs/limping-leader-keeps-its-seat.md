# A leader that limps keeps its seat

**Fixed.** A leader whose stalls grew by degrees was never replaced, and every sync waited for it. Followers grew their patience with its gaps, whatever their cause.
They now compare it with the other voters: see [the decision](../limping-leader.md). `crates/raft/src/sim/limps.rs` has the tests.
