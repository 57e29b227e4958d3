# Naming two racks stopped the rolling restart

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Once two voters were named in one rack, `status --check` asked to move one, and the loop waited for ever.

## Cause

Each host that had yet to be named counted as a third rack.

## Fix

Only named racks count.

## Test

`the_status_names_a_rack_with_most_voters_if_there_are_three_racks` in `crates/proto/tests/proto/racks.rs`.

## Cost

A cluster that names only some racks gets no such advice.
