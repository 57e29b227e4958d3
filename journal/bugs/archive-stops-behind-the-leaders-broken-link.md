# The archive stopped behind the leader's broken link

**Found by** a tester (a model).

**How it showed.** While the leader reached the stores only through another voter, nothing was uploaded, and due versions were deleted unarchived.

**Cause.** A voter carries only a list of requests for the leader, and the order to archive had never been added to it.

**Fix.** It is on the list, whose match now names every request.

**Cost.** None.

**Test.** `test_an_order_to_archive_reaches_a_store_behind_a_broken_link`.
