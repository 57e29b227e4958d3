# `push` succeeds though the bucket lacks the version

**Found by** an independent tester of the archive (a model).

**Symptom.** After the live series had been deleted, `push` said "is archived" without one request.

**Cause.** It trusted the catalog's record of an earlier upload.

**Fix.** A push makes its version due again, as [a check](version-is-archived-on-a-missing-object.md), which also writes the manifest again. The stores look, and not the command, since a writer needn't have the bucket's credentials. Repair no longer uses a cached list of a version's objects, which a push may have replaced.

**Test.** `no_version_is_archived_on_a_missing_link_and_a_push_mends_any_damage`.

**Cost.** A version shows as waiting while it is checked.
