# A reader with no network hung on a damaged spill file

**Found by** an independent tester of the clients (a model).

**How it showed.** One byte of a spill file went bad during the copy. `fetch(timeout=20)` hadn't returned after 120 s, and the arrays were half written.

**Cause.** Such a reader can get the rest only from its node, which had no room for a second file. A write that has begun retries `Full` without end.

**Fix.** The node [fills the same file again](damaged-spill-file-needs-room-for-two.md).

**Test.** `test_a_reader_with_no_network_finishes_from_a_file_that_has_failed_in_mid_write`.

**Cost.** None is known. The reader still tries the network twice, for 10 s each, before it asks its node.
