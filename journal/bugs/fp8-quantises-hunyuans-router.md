# Hunyuan's router was quantised

**Fixed.** An independent tester of real model families and engines (a model) found it.

## How it showed

`mlp.gate.wg.weight` was FP8, and 6.9% of random inputs got other experts.

## Cause

A layer inside `router` stayed plain, but not one inside `gate`.

## Fix

All that is inside a module named `gate`, or whose name ends in `router`, stays plain. The sweep gives each family six experts, and fails on any quantised matrix of six rows.

## Test

`test_each_familys_export_loads_or_its_publish_is_refused`, in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

None.
