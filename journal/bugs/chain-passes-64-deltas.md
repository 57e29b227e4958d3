# A chain grew past 64 deltas

**Found by** an independent tester of the latest changes (a model).

**How it showed.** Under load, while a store's writes of new bases failed with `ENOSPC` and those of deltas didn't, a chain had 123 deltas, where the limit is 64. No read was wrong.

**Cause.** A writer's delta is refused at the limit, and the chain moves to another store. Repair, drains and levelling prefer a store that has most of a chain, so they brought it back.
They start from a newer base only if one lies among the missing states. Otherwise they added the missing deltas and left the folding for later, where it failed again.

**Fix.** Every new delta, a writer's or a copied one, first has a full chain folded (`fold_if_full`). If that fails the copy is refused, and the leader turns to another store. A damaged delta is still replaced wherever it lies.

**What failed first.** Earlier tests refused a store's large files, published on, killed the other holder, and saw nothing. Most likely the new holder had a newer base by then. It shows if repair comes within a few versions of the refusal.

**Test.** `repair_adds_no_delta_to_a_full_chain_that_cannot_be_compacted` in `crates/cli/tests/scenarios/chains.rs`.

**Cost.** A repair or a hand-over may wait for one fold. A store that can't write bases no longer takes copies onto a full chain.
A store whose newest base is damaged still reads through the older deltas that it has, however many that makes.
