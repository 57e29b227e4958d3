# A restore brings back a version that was rolled back

**Found by** an independent tester of the archive (a model).

**Symptom.** After `revert`, `rm` of the bad version and `archive wait`, the default restore gave the removed weights.

**Cause.** A revert was due only in its turn, and the bucket never heard of `rm`.

**Fix.** A revert is always due. `rm` of a version that was ever due puts a mark in the bucket, and makes the newest version due. Making that one due isn't enough, since its number may be the lower. `archive wait` waits for the marks too.

**Test.** `a_job_hands_on_its_newest_version_that_exists_with_its_pins` and `a_revert_is_due_and_repair_can_take_it_from_the_archive`.

**Cost.** One upload for each revert, and a new kind of object, which release 0.5 ignores.
