# New files waited for a whole pass of the scrub

## Found by

An independent tester of the stores (a model).

## How it showed

A store with 1.3 GiB of old files found the damage in a new one long after the promised 30 s.

## Cause

The scrub looked for due files only between passes.

## Fix

It looks every second. New files, files in chains and all others are three lanes that share its time equally.

## What else was tried or weighed

The tester's case stopped showing once the first pass after a start was no longer paced, but every later pass had the
same fault. Always taking new files first would let a fast trainer starve the old ones.

## Test

`a_new_file_is_scrubbed_on_time_in_the_middle_of_a_long_pass`, in `crates/store/src/file_tests.rs`.

## Cost

Under steady publishing a pass over old files may take up to three times as long.
