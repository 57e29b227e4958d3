# `status` calls versions unreadable that repair is about to bring back

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a force on a backup that was older than a drain, `status` called two pinned versions unreadable. The guide says to remove those. The one that was left alone read back seconds later.

**Cause.** `status` counted only the files of an extent's holders. Repair takes them from any store.

**Fix.** `status` and the verdict of a loss now share `Repair::may_mend`, which has repair's own sources. `status` also says `unknown` while any store has yet to report or to be registered. The guide says to start all stores first.

**Test.** `a_version_is_not_called_unreadable_while_a_store_that_is_no_holder_has_it`.

**Cost.** If a running store has files that may help, `status` names an unreadable version only after repair has tried them.
