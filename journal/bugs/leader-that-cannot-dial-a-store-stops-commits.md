# A leader that could not dial a store stopped all commits

**Found by** a tester (a model).

**How it showed.** A firewall dropped the connections that the leader made to one of two stores. No publish committed for as long as that lasted. Broken both ways, the link stopped nobody.

**Cause.** The leader went round a link only if the store's heartbeats did.

**Fix.** When its regular call to a store fails, the leader tries the other voters, and goes through one that gets an answer until the usual way works again.

**Cost.** Commits that need that store wait up to about 7 s, once.

**Test.** `test_commits_go_on_though_the_leader_cannot_dial_a_store`.
