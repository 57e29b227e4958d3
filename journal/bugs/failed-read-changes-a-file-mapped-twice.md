# One file, mapped for two tensors that differ

**Found by** an auditor of the documents (a model). The cases without an error were found by the developers who took it up (models).

**How it showed.** Two of a reader's arrays are shared mappings of the same bytes of a file, and the version gives them different values. No read could be right.

| The read | Result |
|---|---|
| A plain `fetch` or `apply` | It wrote the arrays, and then raised `InvalidArgument`. A failed read should leave them alone. |
| One that casts or has shards that overlap, a `staged.copy` or a `held.read` | No error. Both arrays had one tensor's values. |

**Cause.** The clash was found by summing the arrays after the write (`compare_aliases` in `crates/client/src/reader/checked.rs`). Those sums need arrays that are one to one with the stored
bytes, and all of the view.

**Fix.** The write is rehearsed first (`crates/client/src/rehearsal.rs`). The kernel's table of mappings gives the addresses that are the same bytes of a file. The copy's own plan gives the
value that each would get, after strides and casts. If one byte would get two values, the read raises and has written nothing.

The table alone would refuse reads that work, so a pair counts only if it is certainly one memory (`crates/memory/src/twins.rs`):

| Alike in the table | Why they may differ |
|---|---|
| Private mappings of one file | A write copies the page. |
| Files of two Btrfs subvolumes | They share the device's number, and may share the inode's. `stat` tells them apart, or the path if they are deleted. |
| A device, such as a GPU's | Its driver may give each mapping other memory. |

So a device that does map the same memory twice, or a file that was mapped by two names and then lost one, has only the sums after a plain `fetch` or `apply`.
A `staged.copy` or `held.read` with one array isn't rehearsed either, even if that array lies across two mappings of the same bytes.

**What else was weighed.**

| Design | Why not |
|---|---|
| Refuse all arrays that are mapped twice | Tied tensors with equal values work. |
| Keep a copy, and undo the write | It needs memory for the whole view, and the undo would overwrite what other processes have written meanwhile. |
| Fill private arrays too, and compare after the write | The failed read would still change the arrays, and another process's write would look like a clash. |

**Test.** `python/tests/test_mapped_twice.py`, of which 19 cases fail without the fix. Three others have mappings that look alike and must work. One reaches the sums after the write, through a deleted second name.

**Cost.** None for arrays that NumPy or torch allocated. A `staged.copy` or `held.read` into several other arrays, or from Rust, reads the table once, as `apply` does. Arrays that are mapped twice are compared
on one thread in each pause, in up to four passes with scratch memory of half the doubled bytes. Each pass reads a spill file again.

## How it ended

A target with one file's bytes at two addresses is [refused on every path](../dicts-and-modules.md#files-that-are-mapped-twice), whatever the values. The tests are
`python/tests/test_mapped_twice.py` and `test_a_target_that_is_one_file_mapped_twice_is_refused`.
