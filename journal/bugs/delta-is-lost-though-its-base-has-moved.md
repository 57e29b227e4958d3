# A delta is lost though another store has its base

**Found by** the simulation.

**Symptom.** The simulation of far sites logged a version as lost just after repair had brought its base back to the store with its delta.

**Cause.** The version before had moved to a third store. That store had no file of the later version, so it wasn't among the sources, and repair failed. The failure still counted once the base was back.

**Fix.** If no store has an extent sound, those that have its earlier versions are sources too. Each successful copy also ends the recorded failures of its whole chain.

**Test.** `a_delta_is_not_lost_before_repair_has_asked_the_store_that_has_its_base`. The simulation's seed no longer gives the same run.

**Cost.** None.
