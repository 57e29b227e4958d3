# Repair gives way at each failed step of a chain

**Found by** two records of calls under faults, on a very busy machine.

**Symptom.** Versions stayed unsaved and extents kept one copy, for 20 s and later for over 60 s, with all stores up. Nothing was lost. A new holder logged "looking for the pieces of" about 25 states in a row, mostly 2 s apart.

**Cause.** Repair asks the sources for a chain, and climbs it. Under steady syncs it has a fifth of the time, so the sources can drop those states before it comes to them. All stores answered, and none had them any more.
Each later step then fails too, and each first gave way to syncs for up to 2 s. A climb has its chain's turn, so the repair of later versions waited for it.

**Fix.** A step that follows a failed one doesn't give way first. A whole extent still does while it is read. The climb isn't ended early, since a later state may be whole somewhere.

**Test.** `steps_that_fail_in_a_row_give_way_to_syncs_only_once` takes 16 s of simulated time without the fix, and allows 3 s.

**What remains.** The steps that copy still have a fifth of the time, and a source doesn't keep what it has described. So repair is slow for as long as syncs follow each other without a break.
