# Some bytes cross a full thin link twice

**Open.** It costs time, and every read is exact.

**Found by** running the story of `a_thin_site_holds_up_nobody_and_repeats_nothing` on 35 seeds. Eight hosts are behind a link of 16 kB/s, and a version of 512 KiB should cross once, as 369 kB.

| Seeds | Bytes on the data lane | On the catalog's lane | The far site's sync |
|---|---|---|---|
| 28 | 368 to 370 kB | 229 to 273 kB | 36 to 39 s |
| 4 | 373 to 384 kB | 307 to 326 kB | 41 to 43 s |
| 2 | 396 kB | 288 kB | 41 s |
| 1 | 494 kB | 326 kB | 50 s |

The test allows 393 kB, so three seeds break its limit. The fault is older than the one transfer layer: just before that, 3 of 19 seeds did, with up to 439 kB.

**Cause.** It wasn't traced. The repeats come with more traffic to the catalog, which takes two fifths of this link even in a good run. So the guess is that the link's queue outlasts some patience, and requests that were given up are sent again.

**Test.** That test holds seed 0 to the limit, as it always has. Any change deals the delays anew, and can give that seed this fault. Once it is fixed, the limit should hold for all the test's seeds.
