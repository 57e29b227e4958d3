# Finding a rank's boxes by rehearsing its loader

## The problem

vLLM makes a load plan only for a direct reload. Online quantisation, `--enable-lora` and offloading all reload layer by layer, so every rank kept the whole model in host memory.
Above a 16th of that memory it read the whole model from the stores in its pause: 72 TB a step for 512 ranks and 140 GB. Such a reload also can't be taken back, so a version of another model left the engine with no weights.

## Options

| Option | Verdict |
|---|---|
| Force a direct reload | vLLM refuses that for online quantisation, and decides before our code runs. |
| Have the trainer quantise for an online server, and write the kernels' tensors | Those are repacked for each kernel, and the default format has one scale for a whole fused matrix. |
| Give the loader whole tensors in which only the boxes are filled | Not built. A box of columns touches most pages, and a loader that read elsewhere would load garbage in silence. |
| Give the loader a tensor subclass that follows its views, and has values only in the boxes | Chosen. |

One class does both jobs. In a rehearsal it has no values, and notes the box around each view that is read. In a load it turns the same view into one of the reader's buffer, and raises if no buffer has it.
It knows nothing of vLLM. vLLM's own tracer was not reused, since it plans only for the tensors of a direct reload.

The rehearsal runs in a layerwise reload that finishes no layer, with writes to the model's memory held back. Biases need that guard, since vLLM loads them in place.
The rehearsal also shows whether the version fills every parameter, so a version of another model is now refused before anything is written.

## Measured

A Llama of 77 MB on two ranks with `--quantization fp8`, with 2% changed. The times are one thread's processor seconds on a busy machine, over four loads on each rank.

| For each rank | Whole tensors | Rehearsed |
|---|---|---|
| Host memory, and the first version | 77.1 MB | 38.6 MB |
| A step | 1.20 MB | 0.60 MB |
| The load | 0.16 to 0.22 | 0.13 to 0.20 |

Bytes fall with the number of ranks. The subclass costs 74 µs for a tensor that is narrowed and copied, and a layerwise reload does that twice. That is nothing for 700 tensors, but would be seconds for a rank that takes a slice of tens of thousands of experts.

## What is left

A loader that computes with a whole tensor before it slices still needs all of it, and under EPLB a rank's experts change as it serves. Those tensors are kept whole or [streamed](bugs/vllm-streamed-load-waits-for-the-cluster.md).
If a loader reads more than it rehearsed, that load fails, and the next uses whole tensors.

## Formats

vLLM's loaders cast bf16 into an FP8 parameter, and take the first rows of a grid of scales that is too large, both without a word. So a version's dtypes and scales are compared with the engine's checkpoint, or with its config and its parameters if it has no files.
A trainer asks the workers for their config, with the matrices that their checkpoint keeps plain added to it.
