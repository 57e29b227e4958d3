# A reader that had loaded made its neighbour's fetch fail

**Found by** a tester (a model).

**How it showed.** On a host with no room for a second copy, one reader took 256 MiB with `load`. Another's fetch of 1 MiB then got `Full` at every try.

**Cause.** A node guesses that readers which have never asked it will want the same version, and stages for all of them. It never fell back to the one that asks.

**Fix.** If the joint demand still doesn't fit after the wait for room, the asker's view is staged alone.

**Cost.** That fetch first waits 2 s. A node with room, or a spill disk, still pulls for the guess.

**Test.** `test_a_neighbour_that_has_loaded_makes_no_small_fetch_full`.
