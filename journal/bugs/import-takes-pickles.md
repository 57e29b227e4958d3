# An import took pickles along

## Found by

An independent tester of the operator's tools (a model), from reading.

## How it showed

`.pkl`, `.pickle` and `.npz` files became part of the version, though the manual says that pickles and other weights are left
out. A later export put them beside other weights.

## Cause

The list of endings had only those that transformers writes.

## Fix

The list has the endings of NumPy, Keras, ONNX, Paddle and others too, in either case of letters. No list is complete, so a
file that starts and ends like a pickle is left out whatever its name.

## Test

`other_weights_and_pickles_stay_behind`, in `crates/cli/tests/import_faults.rs`.

## Cost

A tokenizer that is a pickle, and arrays in `.npy` files, don't travel with an import.
