# Dropping a third copy left the other two in one rack

**Found by** the simulation, on seed 14 of its racks, after a change to the catalog had dealt its delays anew.

**How it showed.** A model went from three copies to two. A new leader dropped the only holder outside one rack, that rack was wiped, and a saved version had no copy left.

**Cause.** A holder was spare only if the rest could be read now, and placement merely chose among those. So a holder that the leader had yet to hear from, or that was restarting, was the only candidate.

**Fix.** Placement comes first: only a holder that is placed worst can be spare, or one that is being drained. Otherwise the third copy stays until that store is back.

**Cost.** A third copy keeps its room for as long as the store in the other rack is away.

**Test.** `the_only_holder_outside_a_rack_is_not_dropped_for_being_away`.
