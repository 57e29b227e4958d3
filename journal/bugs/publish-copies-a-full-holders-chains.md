# A publish copies a full holder's chains

**Found by** reading the writer, after [returning-stores](../returning-stores.md) had left this case out. The simulation confirms it.

**How it shows.** A store that holds chains has no room for their next deltas. Before the version commits, other stores fetch each of those chains, base and all.
In the real job that is up to 8.75 GB, where the store's deltas are under 0.2 GB. It happens once for each chain, and no byte is wrong or lost.

**Cause.** `Round::absence` in `crates/client/src/writer/round.rs` takes any error that isn't transient as `Standing::Refused`, and `Full` is one. That ends the search for a stand-in, and the extent is offered to a new holder.

**Why it is open.** A stand-in would let the version commit, and repair could move the chain afterwards. But if no store had room for the chain, the version could never be saved, and the trainer would wait where it now gets `Full`.
A fix has to reserve that room before it counts the stand-in.

**Test.** `a_sync_costs_its_change_when_a_holder_is_full` in `testing/sim/tests/absences.rs` is expected to fail.
