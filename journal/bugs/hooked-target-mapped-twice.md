# A module with a load hook gets one tensor's values in a file that is mapped twice

**Found by** an independent tester of a fix (a model).

**How it showed.** Two parameters are shared mappings of the same bytes, and the version gives them 3 and 4. With a load hook on the module, `fetch` returns and both hold 4. Without one it raises and writes nothing. No read could be right.

**Cause.** Such a target is read into new tensors, which `load_state_dict` copies. So [the rehearsal](failed-read-changes-a-file-mapped-twice.md) never sees the module's memory, and `check_ties` goes by addresses.

**Fix.** Open, and none was tried. The table of mappings would have to be offered to Python, so that `check_ties` counts such tensors as tied. A hook may also change or drop the values, so comparing them before it runs could refuse loads that work.

**Test.** `test_a_hooked_module_that_is_one_file_mapped_twice_is_refused_two_values` in `python/tests/torch_sync/test_open_edges.py`, which is expected to fail.

**Cost.** None.

## How it ended

A target with one file's bytes at two addresses is [refused on every path](../dicts-and-modules.md#files-that-are-mapped-twice), whatever the values. The tests are
`python/tests/test_mapped_twice.py` and `test_a_target_that_is_one_file_mapped_twice_is_refused`.

`dcp.load` was left: it copies one item at a time, so no read saw two mappings. It now checks all targets first. Only torch's default planner can be asked for its tensors twice, so a load with another isn't checked.
