# An independent check of dicts, votes, launches and adapters

A model that wrote none of this code tried to break each rule once, from the docs, on real processes. The machine had no GPU.

## What held

| Rule | What was tried |
|---|---|
| A dict means its own tensors | `state_dict()` itself, copied, loaded, and behind functions, partials and `torch.compile`. One file mapped twice, as the target of a subscriber, a mirror, `apply` after a swap, a reader, a hold and `Staged.copy`. |
| Votes pair by name | Three ranks: unnamed and same-named second subscribers, crossed calls, one rank remade, different staged versions, a new world, a death. One rank was stopped six times for 2.5 s in 171 fetches, and the replica never had two versions. |
| Votes need no gloo in the job | Three ranks in two network namespaces, on a back end that isn't gloo. Those on the store's host reached it by loopback. |
| `Publisher`'s launches | A repeated step, unequal first steps, and `relaunch` on one rank. Five recipes for recovery ran 30 steps each, with a tenth of each rank's calls failing: 106 versions, and no fetch was mixed. |
| Steps as labels | vLLM's trainer with repeated, falling, unequal and missing steps, a failing rank and a late one. Saves and asynchronous saves with failures on random ranks. |
| vLLM's label and caches | With prefix caching: a rollback, foreign labels, pauses that kept and dropped the caches, a staged version that was overtaken, and three racing callers. |
| Exports load | A model's own code with nested imports, its own config class, FSDP2, `torch.compile`, a merged LoRA, and an import. |
| What transformers loads, we take | Indexes with a wrong shard, a missing name or a tensor in two shards. Old `inv_freq` buffers, GPT-2 without its prefix, and BERT's `gamma` and `beta`. |
| Adapters | Every kind of PEFT's that ran with its defaults, from different seeds and under both kinds of names. LoRA's options on one side and on both. Fused experts. |

## What didn't

- [Four more ways](bugs/adapter-fetched-at-another-scale.md#what-an-independent-check-added) to fetch an adapter that computes otherwise, and AdaLoRA was refused.
- [`dcp.load`](bugs/hooked-target-mapped-twice.md) took one file mapped twice.
- [A URL with one slash](bugs/export-to-a-url-writes-a-local-folder.md) was a local folder.
- [vLLM's old label](bugs/vllm-old-label-passes-for-the-next-model.md) passed for the next model's number.
- A trainer saw vLLM's refusals only as "500 Server Error". The error now has the server's reason.

## What was left as it is

| Case | Why |
|---|---|
| A worker has another adapter active, or has disabled its own. | That switch is the worker's, as for a reference policy. The guide now says so. |
| A trainer writes to its adapter while that is merged. | No gradient reaches a merged adapter, and PEFT's own unmerge then spoils the base. |
| vLLM's own `reload_weights` keeps the prefix cache. | It is no update of ours, and the label becomes `unknown`. |

## Asking CUDA whether memory is mapped

`_devices._is_mapped` was only read. The driver API gives `CU_POINTER_ATTRIBUTE_MAPPED` the number 13, and defines it as a boolean that is true for an address with a backing allocation.
The zeroed 64-bit result holds a boolean of any width.

| Memory | The answer | Evidence |
|---|---|---|
| `cudaMalloc` | Mapped | The definition |
| Expandable segments, and vLLM awake | Mapped | Both use `cuMemMap`. [DALI's tests](https://github.com/NVIDIA/DALI/pull/3064) assert true inside such a mapping. |
| vLLM asleep | Not mapped | The range stays reserved, and the same tests assert false for that. `CUDA_ERROR_INVALID_VALUE` counts as false too. |

Any other error, such as a thread without a context, counts as mapped, so it refuses nothing. DALI calls `cuPointerGetAttributes`, the plural, and no source showed memory from `cudaMallocAsync`.
