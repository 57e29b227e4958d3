# A worker that was paused applied a removed version

**Found by** an independent tester (a model), who recorded clients' calls while hosts were paused and cut off.

**How it showed.** A worker was paused between two polls. Version 2 was published and removed. Its next poll, 3 s after the removal had returned, wrote version 2 into its arrays:
8 times of 8 with a timeout of 0, and 3 of 10 with 10 ms. Under load, a host that had been cut off for 50 s did the same with a timeout of 8 s.

**Cause.** A poll [trusts the catalog's word for 2 s](../polls-and-removals.md), and a hold counted as that word from the moment at which its answer was *read*. That answer can lie in a socket, or in the node,
for any time. If it was read during a later call, that call even took it for its own, and asked nothing. The find was with `after=` and a node. The test shows it by number too, and without a node.

**Fix.** An answer proves something only about the time since its question was sent. So a hold, and a failure that is kept for the next poll, are dated by their request, as the questions already were.
The [rules of a read](../a-reader-that-one-can-hold.md) now date all work by the start of its job, so no stamp is taken where an answer is read.
They also drop work for which nothing has vouched in 15 s: a removal waits only for versions that are held, and a silent hold may have ended. That case was found by reading, and has only an exact test.
Pins and `latest` were never wrong, since each of their calls takes a hold of its own.

**Test.** `test_a_hold_that_was_granted_during_a_pause_proves_nothing_after_it`, in `python/tests/test_polls_and_removals.py`. It pauses 24 readers between their requests and the answers:
four selectors, three timeouts, with a node and without. Three of them took the removed version before the fix.

**What may be left.** An independent tester (a model) paused 21 pollers for 38 s, 7 of them inside a call, ended their silent holds with `reshard release`, woke them, and removed the version 0 to 300 ms later.
None took it. Those that were inside a call had their holds again within about 3 ms, so all removals but the quickest waited. By reading, a gap remains: the question asks whether the version exists, and not whether the hold does.
If it is answered before a released hold is taken again, a removal between the two returns at once, and a short poll trusts the answer for up to 2 s. A later run [showed that](poll-gives-a-removed-version-after-its-hold-was-released.md).

**Cost.** One read of the catalog, when a version comes to a watch that began in an earlier call. It runs beside the staging. A poller stages again after an outage of 15 s.
