# A dead rank's opening ends a launch that is still gathering (open)

**Found by** an independent tester of the fix for [a dead trainer's late opening](bug-dead-clients-open-fences-later-launch.md) (a model).

**How it shows.** A rank was cut off as it opened its writer, and then killed. A new launch had the same `run`, and no launcher's attempt
to tell it apart. Its rank 0 was waiting for rank 1 when the link came back, and got `Conflict`, in two of two runs. Nothing is lost.

**Cause.** By reading: the dead process's kernel delivers the opening late. `Fences::is_stale` compares it only with groups that are in the
catalog, and a launch that is still gathering isn't there yet. So `arrive` lets it replace the live arrival of its rank.

**Fix.** The bug is open, and no fix was tried. The leader would have to answer `Again` before an opening displaces an arrival, since only a
live sender can ask again. An arrival has no entry in the catalog, so that needs its own proof that the second request is the later one.

**Test.** `test_a_dead_ranks_opening_does_not_end_a_launch_that_is_gathering` in `python/tests/faults/test_bad_moments.py` is expected to fail.
