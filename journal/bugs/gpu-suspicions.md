# Suspicions about CUDA that nobody has run

## Found by

An independent tester of the PyTorch adapter (a model), by reading.

## How it showed

It hasn't. Fifteen cases are written, about overlapping views, uploads that fail half way, offloading, pinned memory, CUDA graphs, asynchronous saves and NCCL.

## Cause

Unknown. [The device paths](device-paths.md) have run only on a simulated device since they last changed.

## Fix

**Open.** We tried several times to get a GPU, and none was free.

## Test

`pytest -m gpu` runs the tests that need one.

## Cost

None.
