# A loop of short calls by number gets nothing

**Found by** `test_a_replica_that_polls_gets_every_version`, once [no call could overrun its timeout](../watches.md).

**How it showed.** `fetch(41, timeout=0)` in a loop got a version only by luck, where release 0.4.0 had promised one.

**Cause.** A call that found finished work asked the catalog again, and could not wait for the answer.

**Fix.** [Calls with one number count as one](../checking-launches-holds-and-watches.md#polls-by-number).

**Tests.** That test, in its original form, and `a_poll_by_number_succeeds_although_its_client_is_told_of_newer_versions`.
