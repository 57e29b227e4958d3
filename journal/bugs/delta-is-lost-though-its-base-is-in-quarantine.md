# A version is lost though a store has its base in quarantine

**Found by** the simulation, at seed 23 of one commit. Release 0.6 has the same rule.

**Symptom.** An unsaved version was logged as lost, though the stores' files together still gave every byte.

**Cause.** One holder was wiped, and the other had the delta on a damaged base. A third store had the version before, with one bad block that its parity could mend. Its disk was full, so that copy stayed in quarantine.
Repair asked other stores only if they listed an earlier version as *sound*, so it never asked this one, and its failure counted as proof. It also looked back only 8 versions, while 32 may be unsaved.

**Fix.** Repair asks each store that lists anything of an earlier version: sound, freed or in quarantine. It looks back 40 versions.

**Test.** `repair_of_a_delta_asks_each_store_that_has_anything_of_an_earlier_version`. On that commit, with only this change, the same repair succeeds and the seed passes.

**Cost.** An extent with no sound copy may have more sources.
