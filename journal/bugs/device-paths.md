# Faults on an accelerator's paths

**Found by** reading, and by a script on the simulated device (by a model). The fixes were tested on that device. Their CUDA cases are in `test_accelerator.py`.

| Suspicion | Outcome |
|---|---|
| Overlapping device targets got each other's values. The core saw only their separate host buffers. | Fixed. The core's own check now gets the tensors' addresses, also for wrapper subclasses. |
| A publish overtook `to("cpu", non_blocking=True)`, and a fetch overtook a pass that had yet to read offloaded shards. | Fixed. If a tensor is pinned, the call waits for every device in use. The current stream alone would miss an offloading stream. |
| An engine that sleeps by unmapping keeps its addresses, and a copy would break the CUDA context. | Fixed by asking the driver whether each tensor's first byte is mapped. Only CUDA is asked. |
| A copy into a strided tensor ran out of device memory with other tensors already written. | Fixed. That memory is taken before the ranks vote. |
| Small tensors between large ones each opened a block of pinned memory, for up to 2.7 times the shards' size. | Fixed. Blocks are whole powers of two, and are filled largest first. |
| `merge_lora` gathered offloaded shards on the host, for which NCCL has no collectives. | Fixed by gathering on the mesh's device. The tests have one rank, so they don't reach the collective. |
| Votes over NCCL could deadlock with serving, or leave kernels spinning. | Gone with [private votes](../private-votes.md). |
| A `stage` that pins memory breaks a graph's capture on another thread. | The thread pins in CUDA's relaxed mode, which lets it do so. That has run only against a stand-in for the driver, in `test_uploads.py`. |
| While a call has borrowed a pinned storage, torch's host allocator may miss a copy that another thread queues from it. | Not changed, and not shown without a GPU. That thread must also free the tensor before its copy runs. |
| Captured graphs miss a fetch; CUDA as the default device; asynchronous saves miss queued work. | We found no fault by reading. |
