# An export lacked the model's own code

A model loaded with `trust_remote_code` was published with `names="checkpoint"`. Its `config.json` kept `auto_map`, which
named a module that the version didn't have, so the export didn't load.

**Fix.** The publisher calls transformers' `custom_object_save` into a temporary folder, as `save_pretrained` does, and
publishes those files. That takes relative imports along.

The same `auto_map` dangles when the trainer ran transformers' own class from a checkpoint that also has code. There
`save_pretrained` writes a folder that fails with `trust_remote_code=True`. We drop each entry whose module doesn't come
along, so the export loads as the class that was trained. Copying all of the checkpoint's `.py` files was the other
option: it would have loaded a class that the trainer never ran.

**Test.** `test_an_export_loads_as_the_class_that_was_trained` in `python/tests/test_folder_files.py`.
