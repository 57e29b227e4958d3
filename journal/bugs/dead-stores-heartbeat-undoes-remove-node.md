# A dead store's heartbeat undid its removal

**Found by** a tester (a model).

**How it showed.** A drained store was cut off, killed and removed. When the link healed, its last heartbeat registered it again, and not as drained. It was its rack's only store, so no version was acknowledged from then on.

**Cause.** One heartbeat registered any store that the catalog didn't know.

**Fix.** Such a heartbeat falls under [the rule for late requests](../late-requests.md), as a change of the cluster's settings.

**Cost.** A new store sends its first heartbeat twice.

**Test.** The scenario `a_heartbeat_that_was_sent_before_a_store_was_removed_does_not_register_it`.
