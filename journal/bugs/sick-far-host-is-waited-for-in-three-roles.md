# A sick far host was waited for in three roles

**Found by** `a_sick_far_keeper_is_left_in_every_sync_and_taken_back_once_it_is_well`, whose story went over its limits on about one seed in six. With four hosts every seed was near them.

**Cause.** One host has a link of 4 kB/s. The others had learnt to [leave it as a keeper](sick-far-keeper-delays-its-site.md), but printing each request showed two more waits, in every sync.

- A far roster's first member is always its courier. It had a head start of 0.2 s and five round trips for each announcement and manifest, however often it had lost.
- A keeper of a small site asks all its neighbours for a whole extent before it fetches that from the stores. The sick one took 0.5 to 1.5 s to say that it lacked it, or to be given up.

**Fix.** A courier that the second has overtaken is asked together with the second, until it wins again. A keeper doesn't ask a neighbour that its host's last transfer has found sick.
The first costs the leader one more copy of an answer, as a silent courier always did. The second may fetch again what only the sick host has.

| Virtual seconds of the slowest of three neighbours | 20% changed | 20% again | Whole |
|---|---|---|---|
| The test's limits | 3 | 2 | 5 |
| Before, on 18 seeds | 2.2 to 2.95 | 1.7 to 2.1 | 4.1 to 5.6 |
| Now, on 32 seeds | 2.2 to 2.45 | 0.9 to 1.2 | 2.3 to 2.5 |

**Test.** `a_far_host_that_was_sick_in_the_last_sync_is_waited_for_only_as_a_keeper`, in `testing/sim/src/fleet/keepers.rs`. The older test is unchanged.
