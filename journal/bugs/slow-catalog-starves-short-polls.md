# Short polls never got a version while a hold took over half a second

**Found by** an independent tester of the core (a model).

**How it showed.** Each sync of the voters' disks took 0.7 s. 47 calls of `fetch(after=0, timeout=0.05)` got nothing in 30 s, though one long call took 1.8 s.

**Cause.** The call that finds the work done [confirms it with the catalog](../short-calls.md), and had a fixed 0.5 s for that. Each call began anew, so none ever ended.

**Fix.** A confirmation that misses its call goes on for up to 5 s. If it is answered, the next call gets twice the time that it took.
Doubling the time after each miss would have been simpler, but polls would then block ever longer in an outage.
My first version gave that time only to the confirmation. A reader with a node still starved, since it takes a second hold to get the version back from that node.

**Test.** `test_short_polls_get_a_version_from_a_catalog_that_is_slower_than_they_are`, in `python/tests/faults/test_stalled_reads.py`.

**Cost.** While the catalog is slow, one poll for each version overruns its timeout by the time of two holds. If a hold takes over 5 s, only a longer timeout gets a version.

**Later.** That patience is deleted. A [watch](../watches.md) asks the catalog nothing, and other calls keep their timeouts.
