# A burst of changes is refused (open)

**Found by** an independent tester of the record of requests (a model).

**How it shows.** 3,000 workers each pinned a version at once, on voters whose disks took 0.4 s to sync. Some hundreds got `Timeout` after 2 s,
on their first attempt. With 1,000 workers, or faster disks, all succeeded. Nothing is lost or done twice.

**Cause.** The catalog remembers 1,024 changes. It refuses one that was named before the oldest of those, since it may have made it already.
That rule keeps a retry from being applied twice, and can't tell a retry from a first attempt that has waited in the queue.

**What was tried.** Nothing was built. A client that has sent its request only once knows that a refusal means *not made*, and could ask again under a
new name. That needs proof that nothing on the way doubles a request, and a mistake there would apply a removal twice.

**Test.** `test_thousands_of_pins_at_once_all_succeed` in `python/tests/faults/test_bursts.py` is expected to fail.
