# Import and export are a library

## The problem

About 4,000 lines of import and export lay in the command's crate. They took clap's structs, drew its bar, and read its global flags for signals. Nothing else could call them, and an edit to any command rebuilt them.

## The choices

| Question | Chosen | Other option |
|---|---|---|
| Who connects? | The caller, between `open` and the transfer. A bad file or path is then reported with no cluster, as before. | One call that takes a `Store` would report a dead cluster first. |
| Signals | A `Stop` that the caller owns. The library says when it has passed its last chance, and the command's handler sets the flag. | Dropping the future isn't enough: a bucket's calls block, and a swap must not end halfway. |
| Progress | One callback with three events | Passing the bar would keep a terminal's crate in the library. |
| Files that appear whole | A small crate, `reshard-files`, since the command writes credentials the same way | The command would otherwise get its private files from a crate about checkpoints. |

The library's messages still name the command's flags, since the command is its only caller today. It warns through `tracing`.

One thing differs: an import that fails its first checks now closes its connection, as one that fails later did. We didn't time builds, since the machine was busy.
