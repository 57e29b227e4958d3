# A replica never found a new `reshard up`

**Found by** an independent tester (a model), on real servers.

**How it showed.** Its user deleted the cluster's folder and ran `reshard up` again. The replica stayed ready on the old weights, and the new cluster listed no reader.

**Cause.** `reshard follow` looked for `up` only at its start.

**Fix.** A follower that was given no URL looks again each second while its cluster is away, and starts over if another has announced itself.

**Cost.** None.

**Test.** `test_a_follower_that_has_found_reshard_up_finds_its_successor` in `python/tests/test_following.py`.
