# A team's admin ends the operator's archive

**Found by** an independent tester of launches and teams (a model).

**Symptom.** An admin of some models was refused `--no-archive`, but its `rm MODEL` ended the archive.

**Cause.** Removing a model reset all its settings.

**Fix.** The archive stays. It needs no new series, since a model's numbers go on growing after its removal.

**Test.** `removing_a_model_keeps_its_archive_from_level_2_on`.

**Cost.** `status` lists a removed model's archive until an operator ends it.
