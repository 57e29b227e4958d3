# A far site waited minutes for a version whose stores were silent

**Found by** an independent tester of reads (a model).

**How it showed.** Three far hosts in `fetch(after=1)` got the readable version 3 after 103 s or more.

**Cause.** A parcel counted as stuck only once its whole route had failed twice. Each relay and keeper on that route first waited for the same silent stores.

**Fix.** A pull that brings nothing for 10 s asks the catalog. It leaves if the selector means another version and the leader has all stores of some extent down.
With only that, the hosts still took 133 s. The guess was that the check never fired. In fact they left version 2 in time, and version 3's extents then queued behind the keepers' fetches of version 2.
So the leader's word also ends a host's fetches from those stores, for 5 s. The hosts now take 9 s. A keeper with no such read of its own doesn't hear it, and waits as before.
A timer alone was rejected: on a slow link, a reader would leave each version for the next and never finish one.

**Test.** `test_a_site_leaves_a_version_whose_stores_are_silent`, in `python/tests/faults/test_far_readers.py`.

**Cost.** Up to two calls to the catalog every 10 s, for each stalled pull. Stores that the leader still hears, but the site can't reach, take as long as before.
