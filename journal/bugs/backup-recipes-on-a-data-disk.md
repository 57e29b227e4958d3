# The guide's backup missed a folder on a data disk

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Where the node's folder or its `extents/` was a link, the backup held only the link. Where it was a mount point, the restore restored nothing, and yet deleted four logs and forced the fifth.

## Cause

`cp -a` follows no link, `mv` moves no mount point, and the commands went on after an error.

## Fix

The backup is an archive that follows links, and replaces the last one only once it is whole. The restore checks that every host has one, unpacks it into the folder, and stops at the first error.

## Test

The recipe trial `folders_on_data_disks_are_restored_twice_then_the_leader`.

## Cost

The restore copies the replaced files, where it used to rename them.

## A second find

An independent tester of copies (a model) saw that the restore stopped at a dangling link or an unreadable file in the folder that it replaces, and that a
failed backup left `packed.tar`. Setting that folder aside now skips what can't be read, and the same trial has such a link.
