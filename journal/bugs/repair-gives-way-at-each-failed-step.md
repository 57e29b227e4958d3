# Repair gives way at each failed step of a chain

**Found by** a record of calls under faults.

**Symptom.** Nineteen versions stayed unsaved for 20 s with all stores up, while `status --check` waited. Nothing was lost. A new holder logged "looking for the pieces of" about 25 states in a row.

**Cause.** Not proven. The source probably compacted the chain after it had described it, so that each older step failed. The climb gives way to syncs before each step, which took 16 s in all.

**Fix.** None yet. The climb could ask for the chain afresh after a failed step, or the source could keep what it has described.
