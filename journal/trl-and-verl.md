# Plugging into TRL and verl

Both already drive vLLM's trainer-side engines, so each adapter only chooses ours and finds the trainer's shards.

## TRL

| Option | |
|---|---|
| A callback | It is never given the trainer, and TRL's constructor has by then refused any device but CUDA's. |
| `attach(trainer)` after construction | The same refusal. |
| Patch `VLLMGeneration` for the process | It doesn't know the step, and would change other trainers too. |
| **A subclass, made by `synced`** | Chosen. It lifts that one check during construction, and makes its own of the server. |

## verl

| Option | |
|---|---|
| A plain checkpoint engine | verl's receivers hand whole tensors to the server, so every rank would pull the whole model. It would serve SGLang too. |
| **A subclass of its engine for vLLM's native back ends** | Chosen: shard to shard. verl stops the replicas before calling it, and has no earlier hook. |

verl's `get_per_tensor_param_shard` gives flat bf16 copies under in-memory names, refuses LoRA, and for Megatron carries no geometry. The FSDP2 module itself, with
`names="checkpoint"`, needs no copy. Other engines go through verl's export, which gathers.

`custom_backend_module` isn't imported by the process that starts vLLM, so it would have taken three lines of configuration. verl's entry points are imported everywhere, and
early: before another plugin may have registered its hardware. Importing the checkpoint engines there would fix the platform too soon, for anyone who merely has reshard installed.
So the entry point only arranges to register ours when verl imports them.

## Which tensors are cast

f32 masters change everywhere in each step, so they must be stored in the server's dtype to have deltas. Casting all of them would round the few that vLLM keeps in f32, and the
trainer can't ask which those are. Leaving a tensor alone is always exact, since vLLM casts it with the same rounding. So only matrices are cast, and not buffers, routers, or what
transformers itself keeps in f32.

## Running them without a GPU

| Option for vLLM's kernels | |
|---|---|
| conda-forge's build | It is for torch 2.8, many releases before the hooks. |
| vLLM's own CPU build | It clones oneDNN, wants gcc 12.3, and on x86 needs a Triton that isn't on PyPI. |
| **Its AVX2 sources without oneDNN, and the runner that it uses on Arm** | Chosen. 22 CPU-minutes for three releases, at `-O1`. |

The three releases pin one torch, so the older two are folders in front of one environment. verl 0.10 fails if it can import TRL 1.21, which therefore lies beside vLLM 0.35.
A wrong guess: that vLLM was slow to start because the machine was busy. `PYTHONDONTWRITEBYTECODE` made each of its three processes compile for half a minute.

verl needed a platform of 40 lines. Its FSDP2 engine, replica and manager then ran unchanged.

## A crash that only Ray showed

verl's workers died with "double free or corruption" just after closing a publisher. I first suspected aws-lc, whose weak `sdallocx` Ray's jemalloc could have met, but workers don't load that. gdb showed
Ray's fibers, which have 256 KiB of stack from the heap and no guard. Opening a writer took over 512 KiB of stack, and closing one over 200: each of four futures that wrap a call held it twice. The call's
future is now boxed, and a test makes each kind of call on a stack of 192 KiB.
