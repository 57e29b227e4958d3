# Preempted workers stopped the trainer

**Found by** a model that ran a fleet on release 0.4.0.

**How it showed.** Half of 16 reader hosts vanished in every second sync, with dense steps and the disks that the guide gives. The sixth wave ended in `Full`.

**Cause.** Each wave left holds on one more version, and a silent hold lasted an hour.

**Fix.** A read has only [a lease](../holds-and-leases.md), which yields to a publish.

**Test.** The simulation's drill `publish_past_silent_readers`, `a_publish_waits_until_a_lease_is_silent_and_then_for_its_room`, and the scenario
`a_silent_lease_yields_to_a_publish_that_needs_its_room_and_a_hold_does_not`.
