# An engine refused its own checkpoint's `auto_map`

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

An entry of `auto_map` named a file that imports the class from a sibling. vLLM refused a version with the same entry and the same files, from a trainer or an import.

## Cause

[An earlier fix](engine-refuses-its-own-checkpoints-code.md) wanted each entry to name the file that defines its class. But saving rewrites only the entries of the classes in use, and an import rewrites none.

## Fix

An entry that the checkpoint has letter for letter passes again. The files are still compared.

## Test

`test_an_entry_of_the_checkpoints_auto_map_may_name_a_file_that_imports` in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

None.
