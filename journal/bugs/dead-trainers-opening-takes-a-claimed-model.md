# A dead trainer's opening took a claimed model

**Found by** a tester (a model).

**How it showed.** A trainer was cut off as it opened its first writer, and was killed. The link healed while its successor had a claim and no open writer. The successor then got `"launch_replaced"` for good.

**Cause.** A late opening was challenged only while the model had an open group. But an opening also replaces the owner, who may have none.

**Fix.** It is challenged after [any claim, opening or change](../late-requests.md) that its sender can't have heard of.

**Cost.** A new process may send its first opening twice.

**Test.** The scenario `an_opening_that_was_sent_before_a_claim_does_not_take_the_model`.
