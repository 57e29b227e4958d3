# A sick keeper that was also a relay was waited for twice

**Found by** the simulation, when a change to the reader's tasks gave its test of a sick far keeper another schedule. A whole sync took 5.002 virtual seconds, and the limit is 5.

**Cause.** A host [leaves the last keeper](sick-far-keeper-delays-its-site.md) once that has taken as long again as the others did. But the sick host was also the relay for some of the others' extents.
Those came 2.4 s in, against 1.4 s for the rest, so the host waited another 2.4 s for the keeper.

**Fix.** What the others took is measured on the parcels for which a keeper was the host's first choice. A host that has none of those goes by all, as before.

| The slowest of 88 seeds, in seconds | 4.76 | 5.00 | 5.11 | 5.64 |
|---|---|---|---|---|
| Leaving the host as a relay too, when it is left as a keeper | 4.76 | 5.00 | 5.11 | Not run |
| Not counting parcels whose requests were cancelled | 4.76 | 5.00 | 5.11 | 5.64 |
| **Counting only first choices** | 3.82 | 3.96 | 4.01 | 4.24 |

The first two were wrong guesses. Two other schedules took 76 s and 28 s. They look like the keeper whose extents had been dealt again, which was fixed separately, but neither was traced.

**Test.** `a_sick_far_keeper_is_left_in_every_sync_and_taken_back_once_it_is_well`, unchanged. Whether its one seed meets this case depends on the schedule.
