# Versions had the config from before training

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

`Trainer.train()` writes the tokenizer's end token into the model's configs. A `Publisher` that was made earlier published the old token for ever, so the export didn't stop generating.

## Cause

The constructor read the files once.

## Fix

Rank 0 compares the configs' settings on every publish, and writes the files again if they differ.

A file is a tensor, whose size is fixed while a writer is open. There were three ways on:

| Option | Verdict |
|---|---|
| Raise `tensors_changed` | It would stop jobs that work today over any harmless edit, such as one of `use_cache`. |
| Open a new writer | Only rank 0 sees the change, and `publish` is no collective. |
| End each config with 512 spaces, into which it can grow | Chosen. Only a config that outgrows them raises. |

## Test

`test_a_config_that_changes_after_the_publisher_was_made_is_followed` and `test_a_config_that_outgrows_its_file_needs_a_new_publisher`, in `python/tests/torch_sync/test_config_files.py`.

## Cost

Two calls of `to_dict` in each publish on rank 0. An export's configs equal `save_pretrained`'s as JSON, but not byte for byte.
