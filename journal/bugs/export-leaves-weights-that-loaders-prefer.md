# An export left weights that other loaders prefer

## Found by

An independent tester of field conditions (a model).

## How it showed

A folder of diffusers or Mistral was imported, trained on, and exported back. The export succeeded, and diffusers and
vLLM went on loading the old file beside the new one.

## Cause

The check for rival weights knew only the names that transformers looks for.

## Fix

The export is refused by a folder that has weights named for diffusers, Mistral's loaders or OpenCLIP, whole, sharded or
pickled, or the `model_index.json` of a pipeline. The error says to name the file to write. Replacing those files
unasked is not right: a Mistral folder has both forms, with different tensor names, and nothing tells which of them a
version follows. Refusing every folder with any other safetensors file was rejected too, since a value head beside a
model is common.

## Test

`a_folder_whose_loader_takes_other_weights_is_refused`, in `crates/cli/tests/export_targets.rs`.

## Cost

Such an export needs the file's name. A loader with yet another name is not known.
