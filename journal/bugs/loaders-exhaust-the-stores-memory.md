# Readers exhausted the stores' memory

**Found by** a tester (a model), with no fault.

**How it showed.** 48 workers called `load` for 256 MiB, on links of 1 Gbit/s. Each store grew to 2.9 GiB, or died under a cap of 1.5. So it went for 40 that called `fetch` after a step that replaced 40% of the weights.

**Cause.** A source copies whole pieces for each asker. A permit counted such a parcel for only 100 ms, so that a paused asker would hold up nobody, and not at all once it was queued behind another. On a shared link nearly all parcels outlasted that.
Packed parcels, and those of owners and keepers, had the same fault.

**Fix.** [A parcel has room in bytes until it has left](../room-for-parcels.md). The same 48 workers take the stores to 735 and 796 MiB, of which 256 are their cache.

**Cost.** While that room is scarce, an asker that takes no byte for 5 s loses its call, and asks again.

**Test.** `test_pieces_that_wait_for_the_link_have_a_bound`, for both calls, and the tests of `crates/source/src/room.rs`.
