# A wiped founder never joined again

**Found by** an independent tester of the voters' fixes (a model).

**How it showed.** A cluster grew from one voter to three, and the founder lost its disk. Its URL named only itself, and it waited for ever.

**Cause.** [A fix](refused-voter-takes-the-seat.md) made a new voter wait for its node's first heartbeat. The node could ask only that voter, which names no leader before it has joined.

**Fix.** The waiting voter gives its node the address of the leader that it has found.

**Test.** `test_a_wiped_founder_whose_url_names_only_itself_joins_again`, in `python/tests/faults/test_forgetful_voters.py`.

**Cost.** None.
