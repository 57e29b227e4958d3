# An export with a `compile_config` didn't open

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

`from_pretrained` raised `ValueError` on the export, and opened `save_pretrained`'s folder.

## Cause

Saving drops that setting from `generation_config.json`, and we wrote it.

## Fix

We drop it too, from a copy. Calling the config's own `save_pretrained` would follow later changes by itself, but it also refuses configs that load well, such as one with a temperature and no sampling. That would have stopped publishes that work.

## Test

`test_a_setting_that_saving_drops_is_not_published`, in `python/tests/torch_sync/test_config_files.py`.

## Cost

None.
