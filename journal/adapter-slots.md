# Versions of adapters in vLLM's slots

## The problem

A LoRA reached vLLM only merged, so an engine served one adapter. Serving many on one base meant exporting each version to a folder that every host shares.

## The decision

vLLM's own calls take `reshard:MODEL@NUMBER` as a path. The workers fetch it while the core serves, check it on all ranks, and keep it in nameless files.

| Where an adapter waits | Verdict |
|---|---|
| Nowhere: fetch it when vLLM asks | vLLM asks in mid-step, whenever its cache has dropped an adapter. A cluster that is away would stop the engine, and a version that is gone would end it. |
| Host memory | 300 adapters of 100 MB on eight ranks are 240 GB, whatever `--max-cpu-loras` says. vLLM 0.34 can't load from tensors either. |
| A folder | A killed worker would leave it behind. |
| Files without names, linked into a folder for each load | Chosen. vLLM's own loader and checks run unchanged. |

Adapters come whole, since a step of LoRA training changes most of their elements. The path has a number and never a pin, because ranks don't confer and the prefix cache goes by the path.
A resolver that loaded whatever version a request named was dropped before it was built: vLLM would give each version a new id, and never tell its workers to forget one.

vLLM skips an adapter's layers that the model lacks, pads a matrix that is too small, and ignores settings that it doesn't know. Each gives wrong answers with no error, so we refuse them.

A request that outlives a swap caches blocks from the new weights under the old path. That matters only if the old version is loaded again, so only that drops the cache.

On two CPU ranks with room for two adapters in memory, 300 adapters of 141 kB were loaded. They gave 300 different answers, and each gave the same one again after it had been dropped.
