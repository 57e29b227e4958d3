# A follower's new name lost the replica's version

**Found by** an independent tester of fleets (a model).

**How it showed.** The replica stayed listed under its old name. At the next version, which didn't fit, it turned unready while it still served the old one.

**Cause.** The name came only with an update, and was part of the connection, whose change cleared the version.

**Fix.** The name comes with each status, and changes only the listing.

**Test.** `test_the_server_is_one_reader_under_its_present_followers_name`, in `python/tests/stacks/test_fleet_access.py`.

**Cost.** One more call to the engine's core each second.
