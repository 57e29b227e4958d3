# An import left out an embedding model's last layer

## Found by

Two models, as testers of the engines and of public checkpoints' layouts.

## How it showed

A folder of sentence-transformers has its last projection in `2_Dense/model.safetensors`. The import kept the `modules.json` that names it and left the layer out. vLLM passes over a missing module, so the replica was ready, with embeddings unrelated to the model's. A replica that had started from the folder kept its first projection under each new label.

## Cause

An import skipped every subfolder that had weights, without a word. Engines load such a layer once, beside the model's own tensors.

## Fix

The folders that `modules.json` lists travel as small files, their safetensors too. An import is refused if one of them is too large, or has its weights only in another format. It warns of all other weights that it leaves out, since a model's own code may load any file.

An engine refuses a version whose modules' files differ from those that it started from, as it does for a model's own code.

## Test

`a_layer_in_a_folder_of_its_own_travels_with_its_model_or_is_refused` in `testing/system/tests/commands/export_again.rs`, and `test_a_layer_in_a_folder_of_its_own_must_be_the_engines` in `python/tests/test_engine_settings.py`.

## Cost

A module's file may have 64 MiB. A new projection needs a restart of the engine. An earlier release's `export` refuses such a version.
