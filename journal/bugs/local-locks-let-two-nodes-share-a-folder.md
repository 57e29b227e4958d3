# Two nodes could share a folder whose locks stay on one machine

## Found by

The documents admitted it.

## How it showed

With one folder mounted twice through sshfs, a second node started on it under the first one's id. It could then delete the
first one's files. NFS with `nolock` locks in the same way.

## Cause

On such a mount a lock succeeds, and reaches no other machine.

## Fix

Before it locks a folder, a node or `up` looks up the folder's device in the kernel's table of mounts. It refuses sshfs, NFS with
`nolock` or a `local_lock` that covers `flock`, Lustre with `localflock`, and SMB with `nobrl`.

A lock file with a timestamp would work anywhere, but a paused owner would lose it and go on writing. One without would need an
operator after every crash.

Other network file systems in user space may keep their locks local too, and their table entries don't say. The refusal was run on real
sshfs. The others were tried only with a made-up table.

## Test

`a_folder_whose_locks_stay_on_this_machine_is_refused`, in `crates/cli/tests/machines.rs`.

## Cost

A node on such a mount no longer starts, even if no other machine has it.
