# A hopeless publish deletes another team's due versions

**Found by** an independent tester of the catalog (a model).

**Symptom.** A publish of 200 MB on stores of 64 MB got `Full`, and deleted another team's versions of 1 kB that waited for a bucket.

**Cause.** A rank's request for room named no size, and everything of every model yielded to it.

**Fix.** The rank says what it lacks, and models [yield only if that could be enough](../yielding-room.md), its own first.

**Test.** `nothing_yields_to_a_publish_that_would_not_fit_even_then` and the test after it.

**Cost.** A publish may wait one more round of 5 s for its other ranks to ask, and one for each yield that falls short. A new command, at level 2.
