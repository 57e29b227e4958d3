# The status didn't name a lost version that was a revert

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With both stores down, `status` named version 1, and not the revert to it, which was the latest.

**Cause.** It looked the version up by its publish, which gives only the oldest version with those extents.

**Fix.** It collects the lost publishes, and names every version of them.

**Test.** `the_status_names_an_unreadable_revert_too`, in `crates/proto/tests/proto/restarts.rs`.

**Cost.** None.
