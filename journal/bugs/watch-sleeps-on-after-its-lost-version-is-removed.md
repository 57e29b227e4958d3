# A watch slept on after its lost version was removed

**Found by** an independent tester of reads (a model).

**How it showed.** `fetch(after=1)` gave the sound version 2 only 25 s after the lost version 3 was removed.

**Cause.** The watch waited for a version above the lost one, or for 30 s.

**Fix.** It also asks each second whether the lost version has been removed.

**Test.** `test_a_watch_goes_back_at_once_when_its_lost_version_is_removed`.

**Cost.** One read of the catalog a second, for each watch whose newest version is lost.
