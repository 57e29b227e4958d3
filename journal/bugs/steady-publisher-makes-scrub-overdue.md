# A steady publisher made the scrub overdue

## Found by

An independent tester of the stores (a model).

## How it showed

With a publish every 0.7 s, `status --check` began to fail after two minutes on a sound cluster, so a rolling restart
never ended.

## Cause

The deadline was cleared only when the scrub found nothing due. It slept for a second between looks, found a new file
each time, and earned only 0.2 s for that.

## Fix

The deadline is cleared whenever the scrub has read all that was due.

## Test

`a_scrub_that_keeps_up_with_a_steady_publisher_is_never_overdue`, in `crates/store/src/file_tests.rs`.

## Cost

None.
