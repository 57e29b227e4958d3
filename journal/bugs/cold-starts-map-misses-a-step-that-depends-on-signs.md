# A cold start's map misses a step that depends on signs

## Found by

A model, as a tester.

## How it showed

After a dummy start, a loader's clamp at zero on another thread was skipped in every version, for gaps of 0.45 to 0.8. From a checkpoint the same model rightly got no map.

## Cause

A map that is learned without weights is checked against a second noise, and both noises were positive.

## Fix

The second noise has both signs, a zero in every seven elements, and sizes from 2^-14 to 16. Tensors with `scale` in their names stay positive, since loaders take their logarithms or refuse them, which would cost each quantised model its early map.

## Test

`test_a_map_that_is_learned_without_weights_misses_no_step_that_depends_on_values` in `test_live_maps.py`.
