# A partition deleted a live reader's version

**Found by** an independent tester of release 0.3.0 (a model). The documents admitted it too.

**How it showed.** A host was cut off for 36 s while a trainer published. Its reader's held version was gone afterwards.

**Cause.** A hold was a lease of 30 s, so silence was taken for death.

**Fix.** A silent hold lasts an hour, and only a sign of death ends it sooner: [the lifeline](../lapsed-holds.md#silence-is-not-death). A
publish that doesn't fit beside it fails with `Full`, which names the version, its holders and `reshard release`. `status` names the holders
too. A leader that was elected during the silence has never heard their names, and says so.

**What didn't work.** The first fix gave a silent hold up as soon as a store was short of room, since a stopped trainer seemed worse than
one reader's `NotFound`. But the guarantees allow a commit to be refused in a partition, and don't allow a held version to go. On small disks
that rule was the old bug.

**Test.** `a_silent_hold_lasts_an_hour_from_its_last_renewal_or_a_new_leader` and
`a_silent_hold_stays_on_a_store_that_is_short_of_room_and_its_holder_is_named` in `crates/proto/tests/proto/holds.rs`, the scenario
`a_silent_hold_outlasts_a_publish_that_needs_its_room`, and the simulation, whose judge no longer excuses a full store.

**Cost.** A host that vanishes keeps its versions for an hour, where 30 s was promised, and on small disks that can stop publishes until an
operator releases them.

**Still open.** A reader that is cut off for over an hour loses its version. `a_reader_that_is_cut_off_for_over_an_hour_keeps_its_hold`, in
`crates/proto/tests/proto/holds.rs`, shows that on a simulated clock, and is expected to fail.

No rule can both keep every live reader's version and give a lost host's space back by itself. Take two runs that are equal until some moment. In one the reader's
host is then destroyed, and in the other it is cut off. From then on every other process receives the same in both, which is nothing, so it acts alike in both.
If the version is ever deleted in the first run, say after a time *T*, it is deleted after *T* in the second too, and there the partition may last longer than *T*.
A clock on the reader's side only lets it learn of the loss. So the choice is between some *T* and none. With none, each lost host would keep a version until
an operator released it, and a cluster that nobody watches would fill up and refuse every publish. The hour is that *T*, and a pin is the way to have none.

**How it ended.** The choice between some *T* and none is now made [for each kind of hold](../holds-and-leases.md). `store.hold` has none, and
`a_reader_that_is_cut_off_for_over_an_hour_keeps_its_hold_and_the_status_says_so` asserts that.
