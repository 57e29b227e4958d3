# A pin lets its version be deleted while it waits

**Found by** an independent tester of writing and saving (a model).

**Symptom.** While a store restarted under a trainer, a pin of the newest version raised `NotFound`, and the version was gone.

**Cause.** The client waited for the saving with nothing to keep the version, and retention deleted it in the entry that saved it. `archive` had the same two steps.

**Fix.** From feature level 2 the catalog takes a pin for an unsaved version. It keeps the version, and gives it the name once it is saved. A lease alone would have been less code, but ends with a call that times out. A lease does cover the moment between resolving a selector and pinning, the first level, and `archive`.

**Test.** `test_a_pin_and_a_revert_keep_their_versions_while_they_wait`, and `pins_keep_an_unsaved_version_and_name_it_once_it_is_saved`.

**Cost.** A pin that has timed out may still take effect. A lease costs two log entries. The catalog has a new field.
