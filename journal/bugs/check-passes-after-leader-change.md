# The check passed just after an election

**Found by** three independent testers (models), of the operator's tools, of the stores, and of the record of requests.

**How it showed.** A store came back from an old backup, and the check failed while repair ran. After a restart of the leader it said
`healthy` for half a second. The operator took the other store's disk, and a pinned version was lost.

**Cause.** A new leader had heard the store, but had no inventory of it. The only question that it asked was whether the inventory *lacks* a
copy, so no inventory passed for a whole one.

**Fix.** A store is not ready until this leader has the inventory of its present process. That alone closed the script, but the copies were
still counted, also by the code that frees surplus copies. Now a copy counts only if an inventory lists it, or its store has just confirmed
it. Two more ways to a stale inventory turned up from reading. A late heartbeat could overwrite a newer inventory, so generations are now
compared. An inventory that went to a deposed leader was not sent to the real one for 15 s, so each heartbeat now names the last one that
was sent. [What the status may say](../unknown-is-not-sound.md) has the options.

**Test.** `a_new_leader_neither_counts_nor_misses_a_copy_before_its_store_has_reported` and `only_a_stores_newest_inventory_counts`, in
`crates/proto/tests/proto/restarts.rs`.

**Cost.** The check fails for up to a second after each election. A store's heartbeat is a few bytes longer.
