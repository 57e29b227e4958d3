# One file, mapped for two tensors that differ

**Open. Found by** an auditor of the documents (a model). The cases without an error were found by the developer who took it up (a model).

**How it shows.** Two of a reader's arrays are shared mappings of the same bytes of a file, and the version gives them different values. No read could be right.

| The read | Result |
|---|---|
| A plain `fetch` or `apply` | It writes the arrays, and then raises `InvalidArgument`. `reader.version` is `None`. A failed read should leave them alone. |
| One that casts or has shards that overlap, or a `staged.copy` | No error. Both arrays have one tensor's values. |

**Cause.** The clash is found by summing the arrays after the write (`compare_aliases` in `crates/client/src/reader/checked.rs`). Those sums need arrays that are one to one with the stored
bytes, and all of the view. Arrays that overlap at the same addresses are refused beforehand.

**Why it is open.** These designs were worked out, and none was built:

| Design | Why not |
|---|---|
| Refuse all arrays that are mapped twice | Tied tensors with equal values work today. |
| Compare the values beforehand, by the kernel's table of mappings | The table only says that two arrays *may* be one memory. Two private mappings of one file look alike there, and were seen to take different values correctly. It would have to tell those apart, and follow strides and casts. |
| Keep a copy, and undo the write | It needs memory for the whole view in every such read, and the undo would overwrite what other processes have written meanwhile. |
| Where there are no sums, fill private arrays too and compare after the write | It would make the silent cases an error, and is the next thing to try. It needs a comparison of strided arrays. There was no time to build and test it. |

**Test.** `test_one_file_mapped_for_two_tensors_that_differ_is_refused_unwritten` in `python/tests/test_patching.py`, expected to fail.
