# A late claim let a trainer save over its successor

**Found by** a tester (a model).

**How it showed.** Rank 0 claimed and found no checkpoint, while rank 1 was paused before its claim. A successor saved step 20, and the old job then saved step 1 as `last`. One process did the same if it loaded through a second store, or asked for a missing `best` after its late claim.

**Cause.** Each rank was judged only by its own last look, and finding nothing under any id counted as a new load.

**Fix.** The first two end with [the rule that some rank must have loaded what the claims found](claim-after-a-load-in-another-process-saves-over-the-successor.md). For the third, a store remembers its looks by checkpoint. A load replaces them all. A miss replaces only the look at the same checkpoint, unless the model has none at all.

**Cost.** A trainer that looked for one id before its claim, and misses another after it, is refused if the model has checkpoints.

**Test.** `test_missing_another_checkpoint_does_not_make_up_for_a_late_claim` in `python/tests/torch_sync/test_replaced.py`.
