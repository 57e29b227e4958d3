# Polls block once a pin has moved and moved back

**Found by** an independent tester (a model).

**How it showed.** A worker polled a pin with `changed_from=` and `timeout=0.01`. The pin moved, and moved back before a poll had collected that version. Every later poll took 0.5 s, and the version stayed
held, even after `rm`. After a second return one poll took up to 10 s.

**Cause.** The finished work was confirmed with the same selector, which waits for a change. The wait used up the confirmation's patience, and the work was kept for the next poll.

**Fix.** The confirmation asks where the pin is, goes on after its call, and drops stale work. [No call overruns](../watches.md).

**Tests.** `a_poll_lets_go_of_a_version_that_its_pin_has_left` and `test_no_poll_waits_for_a_slow_catalog`.
