# TRL's walk of an FSDP1 model lacked the root, or had shards

## Found by

A developer (a model), who ran TRL's walk on three ranks of FSDP1.

## How it showed

Before a forward pass, the walk failed in an assertion about `_is_root`. Without `use_orig_params`, the store refused the ranks' differing `_flat_param`. No real trainer was run, since accelerate uses FSDP only on accelerators.

## Cause

TRL keeps the model from before it was wrapped, so it never gathers the root's own parameters. It gathers inner units first, and each then takes itself for a root. With a unit it also gives the flat shards of those inside.

## Fix

The walk gets the trainer's wrapper, which is made the root first. Flat parameters are left out.

## Test

`test_fsdp1_is_gathered_whole_before_its_first_forward_pass` in `python/tests/stacks/test_trl.py`.

## Cost

None.
