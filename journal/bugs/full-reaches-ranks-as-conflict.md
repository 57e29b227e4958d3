# Full stores reach most ranks as `Conflict`

**Found by** CI, where `a_full_store_says_why_and_is_a_problem_until_it_has_room` failed once in about six runs.

**How it showed.** Two ranks published to full stores, and one got `Conflict` instead of `Full`. A trainer that reopens on `Conflict` and
stops on `Full` would go two ways at once.

**Cause.** Every rank waits 5 s for room. The first to give up leaves the group, and the catalog told the rest of a group's end only as
`Conflict`. So the kind of a rank's error hung on a race. The writer of a neighbouring test had met this, and had steered round it with a single
rank instead of calling it a bug.

**Fix.** A rank that leaves says whether it lacked room, and the group then ends with `Full`. Other kinds stay `Conflict`: `InvalidArgument` would
blame a correct call, and clients retry `Unavailable`. Accepting either kind in the test was the other option, and would have left users the race.

**Test.** `every_rank_gets_full_whichever_is_refused_first` in `crates/cli/tests/scenarios/room.rs`. The test that first showed it is unchanged.

**Cost.** One byte in the request that ends a group.
