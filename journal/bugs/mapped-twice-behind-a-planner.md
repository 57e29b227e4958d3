# A file mapped twice passed behind a custom planner

**Fixed for planners that keep a `state_dict`.** A reader of the documents (a model) listed it from their caveats.

**How it showed.** A checkpoint's load into two mappings of one file succeeded with any planner but torch's default, and one tensor overwrote the other.

**Cause.** The check asks the planner for each tensor, and only the default planner is known to give the same one when asked twice.

**Fix.** With another planner, the tensors of its `state_dict` that the plan names are checked, before anything is written. Keeping each tensor that the planner hands out would cover the rest,
but would keep its scratch memory alive, and refuse only after the writes. So tensors outside that dict stay unchecked. So does a device's memory, whose mappings the kernel doesn't list.

**Test.** `test_a_file_mapped_twice_is_refused_behind_a_planner_of_the_callers_own`, in `python/tests/torch_sync/test_checkpoint_loads.py`.

**Cost.** One look at each tensor's storage in such a load.
