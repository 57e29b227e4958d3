# A version is archived on a missing object

**Found by** an independent tester of the documented limits (a model).

**Symptom.** The bucket lost a delta in the middle of a chain, or a bit of its base. `push` called a later version archived, and no cluster could restore it.

**Cause.** A store read only the headers of a chain's first and last objects.

**Fix.** Every upload looks for every link. A pushed version stays due until an upload that *began* as a check has rebuilt each chain from the bucket. An extent whose chain fails goes up whole.

Reading every byte for every upload would read up to twice the model for a change of 1%. So a bit that flips at rest still spoils the versions that are archived in their turn, until the next push or base.

**Test.** `no_version_is_archived_on_a_missing_link_and_a_push_mends_any_damage` and `a_push_is_done_only_by_an_upload_that_began_as_a_check`.

**Cost.** An upload makes one small request for each link, up to 129 for an extent. A push reads up to twice the model. The check takes feature level 2.
