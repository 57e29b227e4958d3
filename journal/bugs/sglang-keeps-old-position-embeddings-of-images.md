# SGLang keeps an old version's position embeddings of images

## Found by

A model, as a tester.

## How it showed

PaddleOCR-VL answered each size of image that it had seen from the first version's positions, off by 1.18 in log-probability, under each new label. Kimi-VL has the same cache.

## Cause

The tower keeps interpolated positions in a table. The connector saw the table change, saw SGLang's reload leave it alone, and filed it as harmless. That only showed that the reload is wrong too.

## Fix

Each load first puts back every object of the model that has gained a floating-point tensor since the last, in both engines. What SGLang's warm-up derives, which graphs may read, is recomputed in place. [The decision](../caches-of-weights.md) has the options. The gap is now 0.02, as for a size that the replica has never seen.

## Cost

A cache is filled again after each load, as after a cold start. Such a model no longer loses its map for an update.

## Test

"PaddleOCR-VL" in `test_sglang_answers.py`, `test_a_tensor_that_is_made_between_loads_is_dropped_and_the_map_stays` in `test_live_maps.py`, and `test_derived.py`.
