# Checkpoint folders

## The problem

`export` and `import` reported success with the wrong weights.

- An export over an earlier one renamed its shards one by one. A signal after the first rename left 1 tensor of the new
  version and 15 of the old, in a folder that loaded, and 16 temporary files that no later export removed.
- `import` took an old index, where transformers takes the `model.safetensors` beside it.
- `import --meta` and `show --json` changed 107 of 1,000 random floats, and an integer of 101 bits.
- An import with a bad pin exited with "nothing changed", after it had fenced the trainer.

## Replacing a folder's checkpoint

Only the last two options were built at first, and the others were rejected on paper. The second was [added later](bugs/export-gives-loader-a-mix.md).

| Option | Verdict |
|---|---|
| Exchange the whole folder in one rename | The user's other files would have to move. It fails on a mount point and on NFS. |
| Give each version's shards their own names, then rename the index | The only option that is safe for a loader of any speed. But the documented names change, loaders that list the folder see both versions for a while, and `model.safetensors` needs separate handling anyway. |
| Remove the index first | transformers then falls back to an old `pytorch_model.bin`, and the next export doesn't know which files are leftovers. |
| Write drafts with `O_TMPFILE` | No litter even after SIGKILL, but NFS lacks it, so the removal of leftovers is needed anyway. |
| Swap in an index that can't be loaded, remove the old files, place the new ones, then the new index | Right at every instant. A loader can still span the swap; see below. |
| The same, with 0.2 s between removing and placing | **Chosen.** |

The index that can't be loaded names one file that never exists, whose name is the error message. It also lists every
old and new file, so the next export knows what to remove without guessing from names.

The lock covers only the swap, so a paused export blocks nobody while it writes. Each draft has a lock of its own, which
tells a killed export's drafts from a running one's. Drafts got a longer name: the old one was `.reshard-` and six letters,
which a user's `.reshard-backup` matches. So what older builds left is not removed.

### The wrong guess: every instant is not every load

A kill or an error at each `rename`, `unlink` and `fsync`, injected with `strace`, found nothing. Then `from_pretrained`
ran in a loop beside three exporters, of which about one in six was killed, on a machine that was busy with other work:

| Swap | Seconds | Exports, and those killed | Loads of one version | Loads that raised | Mixed loads |
|---|---|---|---|---|---|
| Without a pause | 45 | 1,716 and 273 | 723 | 523 | 1 |
| With the pause | 240 | 2,158 and 846 | 244 | 16,475 | 0 |

A load is not an instant: the whole swap had fitted between two of the loader's opens. With the pause, a loader must stall
for 0.2 s between two opens to miss the gap. The second row is too small to prove a lower rate by itself. The pause also
means that a folder which is exported to without a break hardly ever loads, and that more kills leave it unloadable.

A loader that reads each shard before it opens the next can still span a swap. Only names of their own for each version
would stop that, and that is the option to take if users export over folders that servers are loading.

`import` needs no pause. After opening all files it checks that each name still has the file that it opened. It took no
mix in 448 imports that succeeded during those two runs, and noticed a change 14 times.

## Choosing files as transformers does

The rules come from reading transformers 5.27.1. Three were surprises:

- **The index's map doesn't say where a tensor comes from.** It only gives a set of files. They are read in the order of
  their names, every tensor in them counts, and the last copy wins. So a patch named `finetuned.safetensors` loses to the
  shards, whatever the index says. Following the index would give other weights than `from_pretrained`, and refusing would
  turn away a folder that loads. `import` follows transformers, and warns.
- **`transformers_weights` in `config.json` beats every file name,** and `adapter_config.json` adds an adapter. Both
  matter to `export` too.
- **`pytorch_model.bin` beats a variant** such as `model.fp16.safetensors`.

A config is parsed only if it has that key, since Python writes `Infinity`, which strict JSON lacks.

`python/tests/test_folders.py` gives a folder a random history of saves and edits, and compares both commands with
`from_pretrained`. Seeds 100 to 1,099 passed in both directions, before the pause was added. Of the 30 seeds that CI runs,
the previous release fails 16 for import, and 23 for export, where a missing `format` counts too.

## Numbers in meta

serde_json's `float_roundtrip` would mend only the floats. Its `arbitrary_precision` changes how every crate in the
workspace reads numbers. So meta's values stay text, as `RawValue`. That alone would have let `1e999` past the argument
parser, to be refused by the writer after the fence. The argument is therefore also parsed as the writer parses it.

## Checking before fencing

The import asks the catalog about the number, the pin and the stores before it opens its writers. Two gaps remain. The
trainer can take the number between the check and the opening; closing that needs conditions in the log entry that opens
a group. And stores don't report their budgets, so the import can't know that they are full.

## The config and the tokenizer

An export had only weights, so nothing could load it.

| Where to keep small files | Why not |
|---|---|
| The version's meta | It is in the catalog, once for each version, and a tokenizer is tens of megabytes. |
| A setting of the model | Also in the catalog, and an old version would get a newer version's config. |
| A second model beside the first | Two commits, which retention and pins would have to keep together. |
| **A tensor of bytes for each file** | Chosen. |

Such a tensor is committed with the weights, has two copies, and needs no new format or message. A `Publisher`'s later versions
store only changes, so four versions with an 8 MiB file took less than 24 MiB for both copies. Each `import` stores its files again,
as it does its weights. The price is that every listing must set them apart: a subscriber would call them unexpected keys.

An import takes all small files rather than a list of known names, since tokenizers, processors and custom code have many.
It leaves out other weights, which a loader could take for a later version's, and hidden files.

A config is part of what "loads as one version" means. If an export changes any small file, the old weights go first, even where one
rename could have replaced them. A test kills the export at each rename and each unlink.
