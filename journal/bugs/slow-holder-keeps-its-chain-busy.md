# A holder with a slow disk kept repair from replacing it

**Seen:** in a record of real clients. Each sync of one store's disk took 0.7 s, and five other stores were healthy. A `pin` timed out after 12 s, and its version stayed unsaved for all 22 s of the fault.

**Cause:** the slow holder got stand-ins, and was told to fill its gap before it had reported its disk as slow. Repair then wanted to replace it, but copies one version of a chain at a time, and so waited for that order to end.

**Fix:** when repair decides to replace a holder, it stops waiting for that holder to fill the chain's gap. A late answer is ignored, as after a change of leader.

A version that the holder had confirmed just before its disk hung still waits until the disk counts as hanging, which takes 10 s.
