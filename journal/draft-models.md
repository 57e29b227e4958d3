# Draft models follow their target

## The problem

An engine that speculates with MTP layers has a second model, which it built from the same checkpoint. Updates reached only the target. Answers stayed right, since the target checks each guess, but the guesses went stale.
With a GLM-4.5 whose draft was made to fit its version, vLLM accepted 6 of 6 tokens at a cold start, and 0 of 11 after one update. SGLang went from 3 of 3 to 0 of 5.

## Options

| Option | |
|---|---|
| The engine's own update of a draft, such as vLLM's `start_draft_weight_update` | It is a second update, with a second pause or a moment in which the two models differ. |
| A second `Load`, map and reader for the draft | The probe did that. But the two would vote, sleep, fall back and learn apart, so each rank would have four states where it has two. |
| **The draft as one more step of the target's load** | Chosen. The tape records both loaders, the check covers all that either model can reach, and one reader patches both. [The map](live-weights.md) needed no change. |

## What is shared

A draft's loader writes the embedding and the head that it shares with the target. GLM's takes them from `model.layers.N.embed_tokens`, which a checkpoint may have with other values than the target's.

| Option | |
|---|---|
| Load the draft first, so that the target wins, as vLLM's own reload does | A first load that the target then refuses could no longer be taken back, and a frozen embedding would be overwritten. |
| Leave out the names that lead to shared tensors | Only the loader knows which those are, and it fails on a module that is hidden from it. |
| **Give the loader sinks** | Chosen. While it runs, each module whose parameters are all the target's is a copy with no values and a `weight_loader` that does nothing. A rank then reads no byte of those tensors for the draft. |

SGLang also gives a draft two things outside its loader: a copy of the embedding on a pipeline's last stage, and the head's rows for `--speculative-token-map`. We do both again. vLLM makes its quantised copy of the head anew by itself.

## Which tensors are the draft's

Names differ by family, so the draft's loader is rehearsed on the whole version, and what it reads is the draft's. Only those tensors go to it afterwards, so a first pause grows by the draft's tensors, and not by the target's again.

transformers drops MTP layers, so most trainers on FSDP publish none, and their engines worked before. To refuse such versions would stop a fleet whose answers are right. So a version has all of a draft's layers or none, and with none the draft keeps its own.
The one exception is a draft that has only a dummy start's noise, which could never be of use.

## A preset quantised what drafts build plain

The first quantised draft didn't start: `fp8-block` had given `eh_proj` scales, and vLLM builds that layer as a plain `nn.Linear` in 16 families. Its loader for DeepSeek raised. SGLang's started without a word.
Presets now leave it plain, with Qwen's `mtp.fc` and the draft's copy of the head. A config that lists its plain layers is followed as before.

## What ran

| | vLLM 0.36, two ranks | SGLang 1.0.1, one rank |
|---|---|---|
| Every reachable tensor of both models equals a cold start's, after four updates | GLM-4.5, DeepSeek-V3 and Qwen3-Next; direct and layerwise; from a dummy start; in FP8; on a pipeline's last stage | The same families; in FP8; with a token map, and with an embedding of its own |
| A server's accepted share: cold, after another version, and after the first again | 1, 1, 1 | 1, 1, 1 |

Both servers ran their kernels in Triton's interpreter. Outside CI, each also took an update in the middle of an answer, with each of `recompute`, `keep` and `finish`, and every token was that of the version in its label.
That ran with MTP in vLLM on one rank and two, with MTP in SGLang with and without overlapped scheduling, and in both with a separate Llama as the draft.
A server of each also started with `--load-format reshard` and no files, and accepted every guess of two versions.

No server has run with n-grams: vLLM's kernel fails in the interpreter, and SGLang's needs `sgl_kernel`. No GPU has run either.

Servers of both engines have also followed a Llama with an EAGLE and an EAGLE-3 draft, outside CI. After a return to the first weights they had a cold start's checksums and tokens. vLLM's first tokens were also the trainer's. SGLang's can't be compared with those, since in the interpreter even its cold start gives others.
