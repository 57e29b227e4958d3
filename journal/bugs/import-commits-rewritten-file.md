# An import committed a file that was being saved again

## Found by

An independent tester of field conditions (a model).

## How it showed

`cp` or `rsync --inplace` put the next checkpoint over the file during an import. The version had parts of both, or
every tensor shifted by the change in the header's length. If the file was cut short, the import died of SIGBUS after it
had fenced the trainer.

## Cause

The header was checked once, and the tensors were read later through a shared map. Nothing looked at the file again.

## Fix

The import reads all tensors into its own memory, checks that the files are unchanged, and only then opens its writers.
A changed length or time of modification gives exit code 4. If only the inode's time has moved, or the file was written
within the 2 s before it was opened, the bytes are read again and compared. The first happens both when a copy puts the
old time back and when the file merely loses its name, which must stay harmless. The second covers file systems with
coarse clocks.

| Option | Verdict |
|---|---|
| Keep the map, and let one more rank publish last, after a check | It needs no more memory, but the trainer is fenced by then, and SIGBUS remains. |
| A lease on the file | Only its owner may take one, NFS has none, and it would refuse a finished file that its writer still has open. |
| Read everything, then publish from all ranks at once | Twice the model's memory. |
| **Read everything, then let the ranks take turns and free their shares** | Chosen. |

A file that lies half rewritten, and still, for the whole of an import can't be told from a sound one: the format has no
checksums.

## Test

`a_file_that_is_saved_again_in_place_is_refused_and_fences_nobody` and
`a_file_that_another_replaces_by_name_is_imported_as_it_was`, in `crates/cli/tests/import_faults.rs`. They stop the
import at its first read of a tensor.

## Cost

One more copy of the bytes, and memory for the largest share, about an eighth of a large model. Sending no longer
overlaps with reading the disk. The command has one `unsafe` block less.
