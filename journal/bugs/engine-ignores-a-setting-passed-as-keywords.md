# An engine ignored a setting that remote code passes on as keywords

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

The code had `Layer(**config.head_config)`, or `Layer(**config.to_dict())` with `Layer` in another file. The trainer set an argument of that layer which the checkpoint's config lacked. The update succeeded, and the engine was off by 2.27.

## Cause

Since [an earlier fix](engine-refuses-its-own-checkpoints-code.md), an argument counted as a read only in a file that itself makes a dict of a config.

## Fix

Arguments count in every file if any file makes such a dict, or gets a config's attribute by a name in a variable. They always count for a setting inside a dict. And every entry counts of a dict that is unpacked into a call, whose function may be in a package.
Counting every argument everywhere would again refuse a trainer's label such as `seq_len`, so we didn't go back to that.

## Test

`test_a_setting_counts_if_it_is_passed_to_another_file_as_a_keyword` and the cases with `head_config` of `test_a_setting_counts_unless_it_is_at_its_classs_default` in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

In such code, a trainer's label is refused if any function has an argument of its name. Rename the label.
