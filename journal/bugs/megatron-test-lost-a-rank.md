# A rank died once in a test of Megatron

## Found by

The test suite.

## How it showed

A rank of `test_grouped_experts_are_published_as_separate_ones_are` exited. No trace of it was kept.

## Cause

It is unknown. Sixty runs under load passed. They did show that each of Megatron's setups left 107 open files and 51 threads in every rank, so ten of them pass the common limit of 1,024 files.
Nothing shows that this was the cause.

## Fix

The tests destroy Megatron's process groups.

## Test

None shows the death. After twelve setups a rank now had 201 open files, where ten used to leave 1,114.

## Cost

None.
