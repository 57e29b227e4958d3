# A pin that moves off one stuck version twice fails a read

## Found by

One seed of the simulation, after another change had shifted its schedule.

## How it showed

A read by a pin raised `NotFound`, saying that "the call no longer means that version", where it should have resolved the pin again. The arrays were untouched.

## Cause

A reader [leaves a version](../moving-on.md) that no store gives once its pin has moved, and remembers the number. The same number twice counted as a dead end, as it is for a lost version. But the memory outlasts the call.
So if the pin came back to that version, the read was stuck again, and the pin moved again, the reader gave up.

## Fix

That failure has the code `version_left`, and is never a dead end: the selector is known to mean something else.

A tester found that Python's `fetch` and `Subscriber` still raised, if the read was stuck after staging, on what overwritten arrays lacked. They handed the error back to Rust as its message alone. Its code now goes with it.

## Test

`only_a_version_that_the_selector_still_means_is_a_dead_end`, and `test_a_fetch_moves_on_each_time_that_its_pin_leaves_what_its_arrays_lack`.
