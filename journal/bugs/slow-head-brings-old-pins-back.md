# A slow HEAD brought old pins back

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A pin was rolled back, and `job finish` confirmed that. A store whose HEAD was 10 s late then wrote the manifest of its old order.

## Cause

[The condition](late-manifest-brings-old-pins-back.md) was the manifest's tag at the HEAD, and not at the order.

## Fix

A manifest says how many changes its pins have had, and [a record](../archived-pins.md) with more overrules it.

At first no record followed if a pin left a version during its upload, since the record had never had it there. That now counts as a change.

## Test

`test_a_manifest_from_before_a_change_brings_no_old_pins_back` in `python/tests/schedulers/test_resumed_pins.py`, and
`a_record_overrules_a_manifest_whose_pin_was_removed_while_it_went_up` in `crates/proto/tests/proto/archives.rs`.

## Cost

None of its own.
