//! The rules that `reshard COMMAND --help` prints below a command's flags.

const UP: &str = "\
The data lasts: the same --dir brings back the same nodes, ports, URL and versions. Your clients need no URL, \
since they find your newest running `up`. Nodes take their settings from the environment, as in \
`RESHARD_DISK=20GiB reshard up`.

Any one node's folder may be lost, and repair refills it. `up` doesn't restart a node that dies. Ctrl-C stops the \
nodes cleanly. A second signal kills them, which may lose versions with memory durability.

Once the cluster is ready, --json prints the admin's URL, and each node with the command that starts it again.";

const IMPORT: &str = "\
From a folder, `import` takes the first of these, as transformers would:
  1. a PEFT adapter (if the folder also has a model, name the file that you mean);
  2. the file that `transformers_weights` names in config.json;
  3. model.safetensors;
  4. the files that model.safetensors.index.json names;
  5. the only other safetensors checkpoint, unless the folder has pytorch_model.bin.

Small files, such as config.json and the tokenizer, are kept with the version, up to 64 MiB each, 256 MiB in all \
and 1,000 in number. Hidden files, other weights and pickles are left out. `__metadata__` goes into the version's \
meta, under `safetensors`, or under `safetensors_by_file` where the files differ.

The dtypes are F64, F32, F16, BF16, F8_E4M3, F8_E5M2, their FNUZ forms, F8_E8M0, F4 with an even last axis, C64, \
I8 to I64, U8 to U64 and BOOL. `import` needs under 2 GB of memory.

A file that changes before the commit is a conflict, and so is a save that has stopped half way. That shows only \
in the files' times, so import a checkpoint once its save has ended. A running trainer of the model is fenced \
when the import commits.";

const EXPORT: &str = "\
A folder gets the shards, their index and the version's small files. A version with adapter_config.json is written \
as a PEFT adapter. A tied weight becomes a tensor of its own. FP8 weights whose scales a loader would drop are \
written in bf16, unless you give --as-stored. One file can't say that it has such weights, so it needs that flag.

Exporting to the same folder again replaces the earlier export, and needs room for both. The new shards get new \
names, so read those from the index. The hidden files .exported-files.json and .exported-adapter.json tell an \
export's files from yours. A folder in which loaders would prefer other weights is refused.

If an export fails, a local folder stays as it was. If it is killed, the folder has the old version, the new one, \
or an index that makes loaders fail, and the next export cleans up. A loader that reads meanwhile gets one \
version's weights, or a missing shard.";

const DIFF: &str = "\
An element that has changed and changed back is the same, and a packed element counts as one. A tensor that was \
added, removed, reshaped or given another dtype is listed as such, and left out of the totals. The command needs \
about 600 MB of memory.";

const RM: &str = "\
A pinned version can't be deleted. Readers that hold the version can finish, and the command waits up to 2 s for \
them. Numbers are never used again, so once the newest version is deleted, reading the latest fails until the \
next commit.

Deleting a whole model also ends its writers, and resets its settings except for its archive. A pin or a parked \
commit prevents that.";

const FENCE: &str = "The model's ranks get `Conflict`, and may open their writers again.";

const INIT: &str = "\
Run this once, on the first voter's host. It formats the folder as that voter's, and writes reader.url, \
writer.url, stager.url, node.url and admin.url there. The cluster opens once all the listed voters are up.";

const FORMAT: &str = "\
`format` deletes nothing, and leaves a working folder as it is. With --dir it takes node.url or admin.url, and \
needs no running cluster: run it as the node's user.

Without a flag, whatever is empty counts as a new disk. With --restored, `format` takes your word for whatever \
is there, even a retired original or another store's files.";

const NODE: &str = "\
Each setting comes from its flag (--stage-memory 4GiB), else its variable (RESHARD_STAGE_MEMORY=4GiB), else the \
file that --config names (stage_memory = \"4GiB\"). --store=false turns a switch off.";

const DRAIN: &str = "\
The command returns when no copy is left on the store, and the move goes on if you interrupt it. It needs \
working stores with room on as many other hosts as there are copies, and in the right racks.";

const REMOVE_NODE: &str = "A stager must be stopped. A store must be stopped and hold nothing, so `drain` it first. A voter loses its seat.";

const RESTORE: &str = "\
Run this as the node's user. If the disk of a node's extents/ was absent, mount it and run --join again. If that \
disk is gone, or had no files in release 0.4, run `reshard format` for the node.";

/// Adds each command's rules to its help.
pub fn added(command: clap::Command) -> clap::Command {
    let notes = [
        ("up", UP),
        ("import", IMPORT),
        ("export", EXPORT),
        ("diff", DIFF),
        ("rm", RM),
        ("fence", FENCE),
        ("init", INIT),
        ("format", FORMAT),
        ("node", NODE),
        ("drain", DRAIN),
        ("remove-node", REMOVE_NODE),
        ("restore", RESTORE),
    ];
    notes.into_iter().fold(command, |all, (name, note)| all.mut_subcommand(name, |it| it.after_help(note)))
}
