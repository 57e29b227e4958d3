# Tests that fail by chance

## The problem

Two of four hand-ins had failed on tests that usually pass. We ran the Rust tests at a load average of 130 on 32 cores, all of CI beside eight other users of the machine, and the simulation's stories on three sets of seeds.

## Causes

| Test | Cause | What changed |
|---|---|---|
| An import waits for a removed version's room | A store's room was null until its first count, and the product took that for enough. | A store counts before its first heartbeat, and says when it has freed what was removed. It then passed 20 runs of 20. |
| Eight lines in tests of faults | They indexed a status that is empty if the catalog takes 5 s. None was seen to fail. | They wait for one. |
| The simulation's racks, seed 14 | [A real loss](bugs/thinning-gives-up-a-rack.md), which new delays brought out. | The product. |
| A slow holder gets its delta from the writer | It took any repair for a cancelled put, and the leader looks for repairs once a second. | The leader can't reach the holder for the 0.5 s in which the put arrives. That would hide a cancellation by the leader, which has no way to make one. |
| A long link adds few round trips | Its limit of 3.75 lay within the noise of [the longest path](round-trips.md), which has 3.5 and the hops inside the site. Of 295 syncs on 59 seeds, two took 3.8. The release failed on one set of seeds in 20. | It judges 100 syncs in place of 10, the old ones among them. At most three may reach 3.75 and none 4.25, and each kind's median has a limit of its own. If one sync in ten became slow, the old test would pass 35% of the time, and this one 0.8%. A second reader (a model) found the old test wrong, and the new one stricter on medians and on over 2.5% of slow syncs, but looser on a single sync. |

## The simulation deals its delays anew

A seed replays exactly, but all delays come from one generator. So any change to any message moves every later delay, and a commit is a new draw for each story. `RESHARD_SIM_SHIFT` now shifts every story's seeds, which shows how near its limit one is.

## Not explained

- The Slurm job that [once got no answer from two voters](bugs/two-of-three-voters-once-gave-no-answer.md) passed 43 more runs. A failure now prints the nodes' logs and processes.
- The drill that once stranded a hold did not fail again.
- The stories of half a far site, the thin site and the sick keeper passed on all three sets of seeds. They are unchanged, and so still near their limits.
- With a shift of 100, `existing_versions_gain_and_lose_a_third_copy_under_a_trainer` ended with a third copy that wasn't freed yet. That was not traced. Three tests of the judge itself rely on their seeds, and fail with that shift.
