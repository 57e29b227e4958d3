# Some bytes cross a full thin link twice

It cost time, and every read was exact.

**Found by** running the story of `a_thin_site_holds_up_nobody_and_repeats_nothing` on 35 seeds. Eight hosts are behind a link of 16 kB/s, and a version of 512 KiB should cross once, as 369 kB.

| Seeds | Bytes on the data lane | On the catalog's lane | The far site's sync |
|---|---|---|---|
| 28 | 368 to 370 kB | 229 to 273 kB | 36 to 39 s |
| 4 | 373 to 384 kB | 307 to 326 kB | 41 to 43 s |
| 2 | 396 kB | 288 kB | 41 s |
| 1 | 494 kB | 326 kB | 50 s |

The test allows 393 kB, so three seeds break its limit. The fault is older than the one transfer layer: just before that, 3 of 19 seeds did, with up to 439 kB.

**A wrong guess.** The repeats came with more traffic to the catalog, so I first took the link's queue to outlast some patience. But that traffic was only an effect of the longer sync.

**Cause.** This was traced once calls shared connections, when 9 of 24 seeds repeated one or two extents, and another commit repeated three on seed 0. Each repeat was a request that had been left as *quiet* after 26 to 29 s.
A host leaves a silent far store if another holder answers a later question first. But a request is also silent while its answer waits behind another one from the same store. The rival's question waits too,
so whichever connection emptied first had the other's request cancelled, just as its bytes began to cross.

**Fix.** A request isn't quiet if bytes that it must wait behind have arrived since its wait began. That is the count by which its patience already went. The repeats from before shared connections weren't traced by themselves.

**Test.** `a_thin_site_holds_up_nobody_and_repeats_nothing` now holds all of its six seeds to the limit, and each to a time as well. On 24 seeds the link carried 361 to 366 kB, where it had carried up to 386.
