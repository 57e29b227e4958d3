# A burst of changes was refused

**Found by** an independent tester of the record of requests (a model).

**How it showed.** 3,000 workers each pinned a version at once, on voters whose disks took 0.4 s to sync. Some hundreds got `Timeout` after 2 s,
on their first attempt. With 1,000 workers, or faster disks, all succeeded. Nothing is lost or done twice.

**Cause.** The catalog remembered 1,024 changes. It refuses one that was named before the oldest of those, since it may have made it already.
That rule keeps a retry from being applied twice, and can't tell a retry from a first attempt that has waited in the queue.

**Fix.** The client counts the attempts that it has sent without a final answer. With none, a refusal means *not made*, so it asks again under the
same number and a fresh count of changes. Nothing between the client and the log repeats a request. A revert that waits for a store had the same
fault, and now gets a fresh count with each answer that puts it off. The catalog also remembers 8,192 changes, so that a burst survives an election.
Entries of earlier releases replay with 1,024.

**What was weighed.** A longer memory alone only moves the limit. Asking again alone fails a burst whose answers were lost.

**Test.** `python/tests/faults/test_bursts.py`, and `crates/session/tests/once.rs` for the rule itself.

**Cost.** About 100 kB more in a snapshot. A call whose answer is lost while 8,192 other changes are made still ends in `Timeout`.
