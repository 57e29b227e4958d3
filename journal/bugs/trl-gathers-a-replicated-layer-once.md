# TRL's gathered sync left out the layers that a LoRA replicates

## Found by

An independent tester of the last fixes to the connectors (a model), as a lead.

## How it showed

A 4-bit base under a LoRA with `layer_replication` was published with a config of two layers and the tensors of one. Its export loaded with a random layer.

## Cause

The copies share their base weights, and TRL's walk meets each weight once. Only the ties that the model declares were walked apart.

## Fix

Every other weight that has several names is walked apart too, once for each name.

## Test

`test_layers_that_a_lora_replicates_are_all_gathered` in `python/tests/stacks/test_trl.py`.

## Cost

None for a model that shares no weights.
