# A resumed job finds no checkpoint

**Found by** an independent tester of the archive (a model).

**Symptom.** After `job resume`, a `CheckpointReader` didn't find the id `last`, and training began at step 0.

**Cause.** An id is a pin, and `resume` restored none. A manifest also lacked any pin that came after its upload.

**Fix.** `resume` gives the version its pins. The catalog remembers which pins the newest manifest lists, and makes that version due again whenever they differ. Comparing, and not reacting to `pin`, also catches a pin that comes while the manifest is on its way. Older pinned versions stay in the archive, and aren't restored.

**Test.** `a_job_hands_on_its_newest_version_that_exists_with_its_pins` and `a_pin_that_comes_while_the_manifest_goes_up_reaches_the_bucket`.

**Cost.** Such a pin has its version's chains looked for once more.
