# One damaged old manifest stops every later job

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The default restore exited with 9 for a manifest on which the newest version didn't rest.

**Cause.** It read the first and last manifest of every series, and failed on any.

**Fix.** Only the last manifest of a series that nothing supersedes can fail the choice. A series of release 0.5 begins with its first manifest that can be read.

**Test.** `the_series_of_release_0_5_keep_their_order_and_a_new_one_supersedes_them`.

**Cost.** None.
