# A chain grows past 64 deltas

**Open.** No fix was tried, for lack of time.

**Found by** an independent tester of the latest changes (a model).

**How it showed.** Under load, while a store's writes of new bases failed with `ENOSPC`, a chain had 123 deltas, where [the limit](../docs/limits.md#the-cluster) is 64. No read was wrong.
It showed in three runs of three, and only during that fault. The fault failed only some kinds of write, unlike a disk that is really full.

**Cause.** Not established. The sick store logged "can't compact", but the record doesn't say which store had the chain. A publish is held to the limit, so the suspects are repair and levelling,
which add deltas to whatever they find and leave the folding for later (`note_repair` in `crates/store/src/compact.rs`).

**A fix would take** confirming that, and then having them send the extent whole, or choose another store, when the chain is at its limit.

**Test.** None yet, since short tests did not reproduce it. They refused one store's large files through `RLIMIT_FSIZE`, and its chain stopped at 64 deltas.
With two stores the next publish raised `Full`. With three, publishing went on, and killing the other holder added nothing to that chain.
