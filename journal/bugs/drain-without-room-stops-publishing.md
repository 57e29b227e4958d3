# A drain without room stops publishing

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A drain filled the other stores to 63.9 of 64 MiB and never ended. The trainer got `Full`.

**Cause.** `drain` counted hosts and not room, and its copies left room only for deltas.

**Fix.** A drain is refused unless the other stores have room for the store's bytes and one version of each open writer. Each copy also names the room that its store must have. The store checks that, since heartbeats are too slow for small disks.

**Test.** `a_drain_is_refused_unless_the_others_have_room_beside_the_next_publishes` and `a_drains_copy_is_refused_where_it_would_take_the_publishes_room`.

**Cost.** A drain that would only just fit is refused while a writer is open.
