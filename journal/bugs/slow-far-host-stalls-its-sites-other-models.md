# A slow far host stalls its site's other models

## Open

**Found by** a tester (a model).

**How it showed.** A far site had two hosts. One had a link of 100 Mbit/s, and its eight ranks loaded a model of 768 MiB. The other was healthy, and followed a model of 8 MiB. Its sparse sync took 0.02 s before, and 22.6 s beside the slow host. It wasn't delayed if the slow host named another site.

**Cause.** `FarSite::take` (`crates/source/src/crossing.rs`) gives all hosts and models of a site one queue on each store, in the order of arrival. The slow host's parcels fill its room and its turns, and leave at that host's pace. The healthy host's patch waits behind them, and gets keepalives, so it never gives up. The other holder is blocked alike.

**Proposed fix.** Bound what one connection may take of a site's room, and let short parcels pass both the turns and the room.

**Test.** None. It shows only by times, since the sync does end. The fix needs one in the simulation.
