# Hopeless repairs starve another model's repair

**Found by** an independent tester of the core (a model).

**Symptom.** One model's bases were damaged on both stores. A sound model then lost a store, and still had one copy after 200 s.

**Cause.** Each version of a damaged chain was tried, and again every minute, ahead of the copies of a lost store.

**Fix.** A chain with a recorded failure gets only the turns that no other chain wants.

**Test.** `chains_that_have_defeated_repair_leave_its_turns_to_the_others`.

**Cost.** Another version of such a chain, which might be mended, waits longer.
