# TRL and verl rounded tensors that vLLM keeps in f32

## Found by

A lead from a reading of the code, which its author (a model) reproduced.

## How it showed

Mamba's `A_log` was published as bf16, so the engine computed with other values than a cold start from the trainer's
checkpoint gives.

## Cause

Every f32 parameter of two or more dimensions counted as a plain matrix.

## Fix

Only a layer's two-dimensional `weight`, and the tensors of experts, are cast. A search of vLLM's models for f32 parameters
also added indexers, hyper-connections and two more names of routers to the layers that are left alone. That list goes by
names, so a new family's f32 layer is rounded unless transformers declares it.

## Test

`test_of_mamba_only_the_plain_layers_are_cast`, in `python/tests/stacks/test_vllm_precision.py`.

## Cost

Convolutions and tables travel as f32.
