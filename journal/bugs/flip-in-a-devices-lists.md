# A bit that flips in a device's lists sends reads and writes astray

## Found by

A developer (a model), while fixing [flips in host buffers](flip-in-a-preloaded-host-buffer.md).

## How it showed

Only in the code. With `RESHARD_ON_DEVICE=1`, steps wait on the device between `stage` and `apply`. The lists for summing, and a writer's for packing, stay there for good.

## Cause

They were run as they were. The sum after a patch finds a wrong step, but a wrong gap can write outside the arrays. A writer with a wrong list packs other bytes, and sums those.

## Fix

Each batch that the device keeps has a checksum from the host, and is summed on the device before it is run. If one differs, steps go through the scratch memory, and the other lists are made again.

## Test

`test_lists_whose_bits_flip_on_the_device_are_made_again` in `python/tests/torch_sync/test_on_device.py`, and its twin for writers in `test_on_device_writers.py`. They have run only on the simulated device.

## Cost

With that switch, a pass over the lists before each use: about 4% of the view for a step of 2%. Each takes four small operations for each batch, and one wait for the device. None of it was timed.
