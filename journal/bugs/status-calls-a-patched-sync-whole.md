# `status` and `show` called every patched sync of an engine whole

## Found by

A tester who ran an RL loop as a new user (a model).

## How it showed

With a vLLM reader, every sync was listed as "whole: it has no earlier version to patch", though the engine got only the changes. Staging also took about 50 ms longer than in 0.5.

## Cause

An engine compares each version's `config.json` with its own, and opened a new reader for that each time. A new reader has no earlier version, so the node rightly reported a whole read, of 700 bytes.
It also waits 50 ms after a new view appears, so that readers which start together share a transfer.

## Fix

An engine keeps one reader for those files, and opens another only when their names or sizes change.

| Other option | Why not |
|---|---|
| Read the files from the stores, through a hold | An engine may reach nothing but its host's node. |
| Put the files in the view of the weights | Those buffers may be on a device, and the config is checked before they are filled. |
| Have the node pass over small views | The report would then hide a small model that really comes whole. |

If an engine has looked at a version and is then asked for an older one, the files come whole once, and the report says so.

## Test

`test_a_host_whose_engine_checks_each_config_is_not_said_to_read_whole`, in `python/tests/test_engine_files.py`.

## Cost

Each rank keeps one more reader open.
