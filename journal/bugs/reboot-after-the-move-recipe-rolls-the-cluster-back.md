# `format --moved` revived retired originals after a reboot

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The recipe's mount didn't outlast a power cut. Each node logged "was retired", the guide answered that with `format
--moved`, and the cluster went back in time.

## Cause

One flag both ended a move and called it off, and the log didn't say which folder it had.

## Fix

`format --moved` refuses an original, and `retire --undo` calls a move off. The log and the guide tell the two apart.

## Test

`only_the_copy_in_the_named_folder_has_moved` in `crates/node/src/folder/tests.rs`.

## Cost

Calling a move off has a new command.
