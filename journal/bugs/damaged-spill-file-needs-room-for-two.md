# Mending a spill file needed room for two

**Found by** an independent tester of the clients (a model).

**How it showed.** A third of a spill file was damaged, on a disk sized as the manual says. Every `apply` gave `Full`.

**Cause.** Large damage has the node stage the version again, in a new file. The damaged file was still on loan to the very read that asked, and kept its room.

**Fix.** The node fills the same file again, under a new id. It writes the same bytes to the same places, so other readers may go on reading. A file that has refused a write isn't used again.
Freeing the damaged file first was rejected, since that would tear the arrays of neighbours whose part of it is sound.

**Test.** `test_a_damaged_spill_file_needs_no_room_for_a_second`.

**Cost.** None is known.
