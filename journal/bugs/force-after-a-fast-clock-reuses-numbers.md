# After a force with a fast clock, two restores gave the same numbers

**Found by** an independent tester of the voters' fixes (a model).

**How it showed.** One force had a clock that was an hour ahead. A later backup was restored twice onto empty disks, and one number got two contents.

**Cause.** A force whose clock was behind the last one's took that time plus a microsecond. So [the clock](second-restore-reuses-numbers.md) no longer told two such forces apart.

**Fix.** It adds its own time of day as well. The raw clock would be simpler, but an era has no field for it, and a force that must go higher needs it again.

**Test.** `forces_whose_clocks_are_behind_the_last_one_follow_it_as_far_apart_as_those_clocks`, in `crates/raft/src/force.rs`.

**Cost.** Such a force's time is up to a day further ahead, so one that doesn't know of it may be told to force again. Two of them on different days are only as far apart as their times of day,
and the later may have the lower numbers.
