# A dead trainer fenced the launch that replaced it

**Found by** an independent tester of other testers' leads (a model).

**How it showed.** A trainer was cut off as it opened its writer, and then killed. When the link came back, its kernel delivered the
request, and the new launch's next publish got `Conflict`.

**Cause.** The leader ordered openings by their arrival.

**Fix.** Every request carries the stamp of the newest catalog that its sender has heard from. An opening may fence a group only if that
stamp is later than the group. Otherwise the answer is `Again`, with a new stamp, and only a live sender can ask again.

**What didn't work.** Looking whether the caller has already hung up is a race, since the hang-up is another packet. A deadline in the
request would need clocks that agree.

**Test.** The scenario `an_opening_that_was_sent_before_a_group_opened_does_not_fence_it`.

**Cost.** A new answer in the protocol. Ranks that fence an open group may send their opening twice.
