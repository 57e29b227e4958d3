# A checkpoint was saved without its planner's own data

**Found by** a tester (a model).

**How it showed.** With `SaveExtraDataPlanner` from torch's docstring, the save was acknowledged, and `metadata.planner_data` came back as another dict.

**Cause.** torch hands a back end the metadata only in `finish`, when the version has committed. Each rank kept the default planner's paths from its plan, and the reader made the field anew.

**Fix.** The coordinator takes the metadata from torch's frame as soon as it is planned. A mapping of every item to its path is stored as before, though now by that one rank. Anything else, and any attribute that a planner has added, is pickled under a name that older readers pass over. What can't be pickled fails the save before it commits.

A second version that `finish` commits would have left a checkpoint without the data in between.

**Cost.** One more private name of torch's, which fails with a clear error if it goes.

**Test.** `test_what_a_planner_puts_in_the_metadata_comes_back` in `python/tests/torch_sync/test_checkpoint_planners.py`.
