# A restore of every node undid revocations

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cluster was backed up, a writer was revoked, and every node was restored as the guide says. The writer committed again.

**Cause.** A force takes the revocations that any store knows. But a node kept those only in `node.json`, which the restore replaces.

**Fix.** A node also saves them in `seen-revoked`, and adds that file's to its record when it starts. The guide's restore already leaves the files `seen*` in place.
Leaving `node.json` in place instead would give a node that was wiped after the backup the wrong id for its restored files.

**Test.** `test_a_restore_of_every_node_undoes_no_revocation`, in `python/tests/faults/test_full_restores.py`.

**Cost.** One more small file is synced at each revocation. If every node has lost that file too, nothing remembers the revocation, and it must be made again.
