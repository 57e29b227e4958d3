# Unsaved versions pile up without limit

**Found by** an independent tester of writing and saving (a model).

**Symptom.** Behind a thin link into one of two racks, 38 dense versions were unsaved at once, where about two are allowed.

**Cause.** Behind a full trail, a writer that still couldn't reach the other rack had its version committed as unsaved.

**Fix.** Such a version is read back before its commit, and [only its acknowledgement waits](../racks.md#only-the-acknowledgement-waits), so retention deletes it in its turn.

**Test.** `a_writer_that_reaches_only_one_rack_does_not_lengthen_a_full_trail`.

**Cost.** It needs level 2.
