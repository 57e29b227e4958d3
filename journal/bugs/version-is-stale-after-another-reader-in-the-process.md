# `version` is stale after another reader of the process has filled its array

## Open

A tester (a model) gave two readers one private array. The first fetched version 1 and the second version 2, and the first's `version` still said 1. Its next read is exact.

Private memory isn't summed for `version`, and readers don't know of each other.

| Option | Outcome |
|---|---|
| Compare torch's version counters, which every read now raises | All views of a flat buffer share one, so readers of disjoint parts would void each other. NumPy has none. |
| Sum private arrays too | Every use of `version` would pass over the model. |
| A list of the process's arrays in the native module, for `Arrays::note_copied` | Not built. It must tell interleaved arrays apart, and forget lent memory that has been freed. |

`test_a_reader_notices_another_of_its_process_on_its_private_array` in `python/tests/torch_sync/test_other_mappings.py` is expected to fail.
