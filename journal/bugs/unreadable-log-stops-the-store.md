# A node whose logs couldn't be read exited at every start

## Found by

An independent tester of the fixes to recovery and saving (a model).

## How it showed

Reads of the voter's log gave `EIO`, those of a new one too. The node exited 13 times in 15 s, and its store with it.

## Cause

It set the log aside because the disk took a trial file, which it never read back.

## Fix

The trial file is read back from the disk.

## Test

Only the tester's script.

## Cost

None.
