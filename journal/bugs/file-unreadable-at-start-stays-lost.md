# A file that couldn't be opened for a moment was never tried again

## Found by

An independent tester who followed up other testers' leads (a model).

## How it showed

A file was unreadable for the first second of a store's run. With one wrong bit in the other copy, reads said that the
version was lost, until that store was restarted.

## Cause

The file became one without a name and of length 0, for the life of the process.

## Fix

A missing permission now [stops the start](missing-permission-deletes-bases.md). After any other error the header is
tried again every 5 s, and the file counts once it can be read. What a nameless file's chunks gave is also read again if
any gave an error.

## Test

`a_file_that_gave_an_error_at_the_start_counts_again_once_it_can_be_read`, in `crates/store/src/file_tests.rs`.

## Cost

None.
