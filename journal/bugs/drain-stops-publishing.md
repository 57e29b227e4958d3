# Draining one of the last two stores stopped all publishing

**Found by** an independent tester (a model), as a lead.

**How it showed.** The drain was accepted and could never finish, and no publish had two stores until it was undone. Also, the guide's steps for removing a voter
ended with exit code 3 if it had no store.

**Cause.** `drain` looked at nothing but the named store.

**Fix.** The catalog refuses unless two other hosts have a store that isn't draining, and the command succeeds at once for a node without a store.
At first the command checked by itself, so two drains in the same moment could both pass. The check is now part of a new entry, `DrainSpare`, since old
logs have drains that must still apply. In Rust that is `Store::drain_spare`, and `Store::drain` still takes any store out of use.

**Test.** `python/tests/faults/test_drains.py`, and `of_two_drains_at_once_that_would_leave_one_host_the_second_is_refused` in `crates/proto/tests/proto/commits.rs`.

**Cost.** To replace one of two stores, add the new one first.
