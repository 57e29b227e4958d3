# An adapter's base is named by exact digests

## The problem

A version of an adapter had [eight samples of each tensor of its base](bugs/new-publisher-forgets-that-the-base-changed.md), compared with tolerances for rounding and for the wear of merging. We had called the gap, a fold of under 2%, a corner.
It is the ordinary case. On a small random Llama, 20 and 100 steps of AdamW at 1e-5 gave folds of 0.28% and 1.42%. A strict worker with the old base took both, and its loss was 6.29 against the trainer's 6.02.
[No tolerance tells a fold from wear](bugs/fold-is-missed.md), so we stopped forgiving wear.

## The digest

It must add up over any sharding, see one flipped bit, and be worked out where the tensor is.

| Option | Verdict |
|---|---|
| A hash of the bytes | It doesn't add up over shards. |
| A mix of each element's place and bits, summed | It adds up, and was our probe. It takes two 64-bit multiplications and three shifts for each element, each a pass of its own in torch. Not built. |
| The core's [linear sums](linear-sums.md) | They are such a digest for one extent. But their offsets have 32 bits, and on a device their prime needs the core's workspace and plans, which only `RESHARD_ON_DEVICE=1` has. Not built. |
| Each element times a key of its row and one of its column, modulo 2^64 | Chosen. It is one loop in Rust and one line of torch, and a test holds the two equal. |

The keys are odd, so a change to one element always shows. Several changes cancel with a chance of about 2^-32 at worst, and 2^-48 in 16 bits. It is no defence against someone who chooses them.

The host's loop does 3.5 to 4.1 GB/s of bf16 and 4.3 to 5.0 GB/s of f32 on one core of a busy machine, where a plain read does 7 GB/s. Two other ways to write it gave the same. Large tensors use torch's number of threads. The device's line has run only on a stand-in.

Our first plan was to digest every tensor as bf16. That misses a flipped low bit when both sides have f32. So a digest has the sum in the tensor's own dtype, and those of its casts to the narrower floats, which are worked out again only when the first has changed.

Tensors are digested as the base's checkpoint has them. A model's experts are stacked in memory and apart in its files, so the modules' shapes would match no file. We had meant to match files by shape and digest alone, but two layers that changed places would pass. A tensor is therefore compared with its namesake, give or take the model's prefix, and with any other only if it has none.
We saved and loaded tiny models of 288 families, and put a LoRA on each. Every one matched its files.

## Who compares

| Who | With what | When |
|---|---|---|
| A `Publisher` | Its last digests | Each publish |
| A `Publisher`, for the name in the export | The named checkpoint's files | Once for each process and checkpoint |
| A strict `Subscriber` | Its own base, added up over its group | Before each apply |
| vLLM | The checkpoint or the version that it has last loaded, and [the source of each frozen part](bugs/vllm-loses-the-source-of-its-base.md) | Once after each update, when an adapter comes |

Each publish reads the whole base. torch's version counters would be free, but PEFT merges through `.data`, which they don't count. `trust_base=True` leaves that pass out.

A publish makes no collective call, so ranks can't add up a new digest in it. We considered a line in the file for each rank's boxes. For a 70B model on 256 ranks that is about 30 MB in each version, and rank 0 still couldn't take the name out of the config for a change on another rank.
So the ranks add up once, when the `Publisher` is made, and a later change is refused until they make a new one. A process that is alone follows a fold as before.

For vLLM we had planned that the trainer would declare `base="model@N"` after an update. That is only a word, and sees no flipped bit. Digesting the buffers during each update would slow every update, and miss streamed tensors.
So the ranks each read a share of the served version when the first adapter comes. If that version is gone, the adapter is refused.

## What needs the caller's word

A quantised base against a plain one, an adapter from an import or an earlier release, a base that PiSSA has changed or whose files aren't on the host, and a loop that merges and unmerges. One such round in bf16 changed 28 of 39 digests.
The words are `strict=False`, `trust_base=True`, and for vLLM [an allowance](equal-settings.md) with the hash of the digests.

A loader that is handed a base, as `PeftModel.from_pretrained` is, uses that one. It does so for PEFT's own files too, and reshard has no part in it.
