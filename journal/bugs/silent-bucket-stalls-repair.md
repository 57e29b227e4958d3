# A silent bucket stalls repair

**Found by** an independent tester of the core (a model).

**Symptom.** With a silent bucket, a `drain` under a trainer timed out, though every extent had a sound copy.

**Cause.** Any failed copy, such as one whose version had just been deleted, fell back on the archive, and kept its turn while it waited.

**Fix.** The leader offers the archive only if no running store lists a sound copy. A copy that turns out damaged leaves that list, so the next attempt gets the offer.

**Test.** `repair_is_offered_the_archive_only_if_no_store_has_a_sound_copy`.

**Cost.** One more attempt if the last copy's damage was unknown.
