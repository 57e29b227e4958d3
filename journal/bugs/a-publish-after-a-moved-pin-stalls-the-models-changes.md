# A publish after a moved pin stalled the model's changes

**Found by** a tester of the fix (a model).

**How it showed.** With no fault, a sync of four ranks took 1.55 s after a pin had moved, where it had taken 0.08. So did the next pin.

**Cause.** A rank that was told to close again was named in [a round](../late-requests.md). It came back fresh and went straight on, so the round waited out its time for it.

**Fix.** A request that needs no turn leaves its round too.

**Cost.** None.

**Test.** The story `a_rank_that_closes_again_after_a_moved_pin_holds_up_no_change`.
