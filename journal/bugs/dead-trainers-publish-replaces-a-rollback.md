# A dead trainer's publish replaced a rollback

**Found by** a tester (a model).

**How it showed.** A trainer was cut off from the voters as it published. The operator killed it and reverted, as the recipe says. When the link healed, its diverged step committed over the rollback. It took a pin back in the same way.

**Cause.** A revert leaves the writer group open, so that a live trainer can go on, and a publish outlives its caller.

**Fix.** A rank's last receipt counts only if its sender [has heard from the catalog](../late-requests.md) since the model's last revert, removal or move of a pin.

**Cost.** One round trip in the first publish after one of those, or after an election, for a rank that has had no answer since.

**Test.** The scenario `a_publish_that_was_closed_before_a_rollback_does_not_replace_it`.
