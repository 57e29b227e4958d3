# Draining one of the last two stores stopped all publishing

**Found by** an independent tester (a model), as a lead.

**How it showed.** The drain was accepted and could never finish, and no publish had two stores until it was undone. Also, the guide's steps for removing a voter
ended with exit code 3 if it had no store.

**Cause.** `drain` looked at nothing but the named store.

**Fix.** The command refuses unless two other hosts have a store that isn't draining, and succeeds at once for a node without a store. The catalog's entry is
as it was, so two drains that begin in the same moment can still both pass, and Rust's `Store::drain` doesn't check.

**Test.** `python/tests/faults/test_drains.py`.

**Cost.** To replace one of two stores, add the new one first.
