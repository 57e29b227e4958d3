# A test wipes a voter while another is still starting

## Found by

One run of CI at a load of 250, in `each_node_in_turn_is_wiped_right_after_an_acknowledgement`.

## How it showed

The test wiped the founder of three voters a quarter of a second after it had begun, and the other two then elected no leader for 90 s. It passed 160 times in a row afterwards, with 40 runs on four cores.

## Cause

A voter that has just started can't make a majority with one other until it has caught up, also at the founding. So the test met [the stall of three voters](stall-of-three-voters.md), which takes two faults at once.
The node says that it is unready meanwhile, and `reshard up`, `/readyz` and `status --check` all wait for that. The tests' launcher waited only until each voter had its seat.

With 1.2 s added to each sync of the third voter's disk, the same steps gave the same timeout in three runs of three.

## Fix

The launcher of the tests and the benchmark also waits until each voter is ready. The slowed run then passed ten times of ten. It takes 55 s and checks only the launcher, so it isn't kept.
The test itself is unchanged, and the guarantees now say that a first start counts as a restart.

This may also be the cause of [the Slurm job that once had no leader](two-of-three-voters-once-gave-no-answer.md), but that lost its host after 10 s.
