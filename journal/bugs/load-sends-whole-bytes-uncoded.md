# `load` sends whole bytes uncoded

## Open

**Found by** a tester (a model).

**How it showed.** With `reader.load()`, bf16 weights crossed the link at their full size. With `fetch` they cross at 0.67 of it. So a first version that is bound by the link takes half as long again.

**Cause.** `load` asks for pieces as `Form::Patches`, and `Parcel::is_whole` (`crates/source/src/parcel.rs`) is false for such a parcel even if all its patches are whole pieces. So the source doesn't code it.

**Proposed fix.** Count a parcel of whole pieces as whole, or have `load` ask for packed parcels.

**Test.** `test_a_load_gets_whole_bytes_coded` in `python/tests/faults/test_open_bugs.py` is expected to fail. It counts the bytes that arrive, and passes with `fetch`.
