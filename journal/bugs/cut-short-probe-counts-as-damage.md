# A test of the quarantine could fail under load

## Found by

The developers. `quarantine_outlasts_crashes_while_the_other_copy_is_away` failed once on a busy machine, and its output was lost.

## How it showed

It never failed again. Reading it gave two races, and it isn't known whether either was the one.

## Cause

- A store that finds damage probes its disk half a second later, which is about when the test kills it. A kill between making the probe's file and writing it left an
  empty extent file. The next start reported that as a third damaged file, where the test waits for exactly two.
- The test harmed four files while the stores ran. If it was held up for two seconds in between, repair mended the first.

## Fix

A probe's file has a name of its own, and a start deletes it unread. The test and its two neighbours kill the stores before they harm any file.

## Test

`a_probe_that_a_crash_has_cut_short_is_no_damage`, in `crates/store/src/file_tests.rs`.

## Cost

None.
