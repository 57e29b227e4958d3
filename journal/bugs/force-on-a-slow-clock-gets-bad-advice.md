# A force on a host whose clock was behind was told to give up its log

**Found by** a developer (a model), by reading.

**How it showed.** A forced voter was lost, and another was forced on a host whose clock was behind the first force. It waited, and its log said to move its `catalog` folder away, which was the last one.

**Cause.** Only the clocks order two forces that didn't know of each other. The voter took its own for the earlier.

**Fix.** It can't go on by itself: a voter that was forced first and started last reads the same, and would replace a catalog that has commits. So it names both cases, and says to force again
if the other voters are gone. That force knows of the other era, and passes it whatever the clock says.

**Test.** `test_a_force_whose_clock_is_behind_an_earlier_one_is_told_to_force_again` in `python/tests/faults/test_full_restores.py`.

**Cost.** None.
