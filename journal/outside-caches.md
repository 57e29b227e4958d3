# Caches outside the model are allowed by a list

## The problem

A load used to take any KV connector whose `reset_cache` returned `True`. Three things got past that: [a store that a neighbour fills again](bugs/replicas-that-share-a-kv-cache-answer-from-each-others-version.md), off by 3.54 in log-probability; [a connector for an encoder's outputs](bugs/vllm-answers-from-an-encoder-connectors-old-images.md), off by 2.14; and, by its source, `OffloadingConnector` with a tier on disk, which says `True` and keeps that tier. Remote prefill was exempt, so a prompt from an older version got the decoder's label.

## Options

| Option | Verdict |
|---|---|
| Trust a reset | It says nothing of what others write afterwards. |
| Salt each request with the version when it arrives | `recompute` carries a request across a load, so new weights would write under the old salt. |
| Rewrite the keys at each load | It is the best end: replicas of one version would share, and no load would empty the fleet's cache. But vLLM 0.36's connectors key in three ways: by the scheduler's block hashes (Mooncake's store, UMBP), by tokens and a salt (LMCache), or by tokens alone (the example, 3FS). Those that could work need GPUs or servers, so the rewriting could not have been run, and a mistake would spoil a whole fleet. |
| List the connectors that are private and that a reset empties | Chosen. A new connector is refused until somebody has read it. |

A class counts only if it is vLLM's own, since another package's may have the same name. An operator who gives each replica its own store says so with `RESHARD_ALLOW=cache=NAME`, and the reset must then still confirm. SGLang's HiCache storage and LMCache follow the same rule.

## Remote prefill

The prefill server adds its label to the `kv_transfer_params` of its answer, and routers copy those to the decoder. A decoder with other weights reports no matched tokens. That is the path of a full hit in its own prefix cache, so the connector frees the other's blocks, and the prompt is computed here.

Naming the prefill's version in the answer's labels would have been cheaper during a rollout. But the decoder would then cache those blocks for later requests, and each of them would need the label too.

A router that asks both servers at once, as for connectors that push, carries no label. Those prompts are computed again, with one warning, unless `prefill=unknown` is allowed.

SGLang's decoder can't compute a prompt by itself, and failing the request would fail many in each rollout. So [it names the other's version](bugs/sglang-decodes-another-versions-prefill.md).

The testers' scripts also showed that an engine with any connector no longer started: its core calls its workers before it has a scheduler, which the new sequence of an update had taken for granted. Such calls now go straight through.

## Cost and limits

A fleet with a shared store stops taking versions until its operator acts. During a rollout, decoders compute some prompts themselves.

No connector of the list has run, since all need GPUs. The tests use their classes, and NIXL's own matching, without starting them. SGLang's encoders on other servers aren't checked.
