# `trace --out` replaced a device with a regular file

## Found by

A model, as a tester of the operator's commands.

## How it showed

As root, `--out /dev/null` would have left a regular file of mode 600 there. The tester used a device and a pipe of its own.

## Cause

`write_private` renamed a draft over whatever wasn't a folder. `credential issue --out` shared the code.

## Fix

A device, a pipe or a link is opened and written into. A regular file behind a link is made private first.

## Test

`a_pipe_and_a_link_are_written_into_and_stay` in `crates/files/src/lib.rs`.

## Cost

A file behind a link isn't replaced in one step.
