# A weight that is overwritten after its check stays wrong

## Open

Where a rank is patched in place, as on CPUs, other code may overwrite a weight between the sum of the weights, which is made while they serve, and the write. If the version doesn't change that tensor, it stays wrong under the new label until the next version's sum. Ranks that keep buffers, as on GPUs, write every tensor.

## Found by

A model, reading [the design](../live-readers.md).

## What was considered

| Option | Why not |
|---|---|
| Sum all tensors in the pause | A write of one changed tensor in 30,000 takes 14 to 19 ms, and would then read the whole model. |
| Compare version counters | Loaders and kernels write through `.data` or a pointer, which moves none. |
| Protect the pages while a version is staged | The stray write would end the process, and small tensors share pages with others. |

None closes the gap: the same write a moment after the pause does the same, with any way of loading. The engines' own updates, resets and sleeps, and any call of vLLM's `load_weights`, are noticed, and void the map.

## Test

`test_a_weight_that_is_overwritten_after_its_check_is_mended_though_no_version_changes_it` in `test_sglang_live.py`, which is expected to fail.
