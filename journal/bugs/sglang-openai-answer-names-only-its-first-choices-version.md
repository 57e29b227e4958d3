# SGLang's OpenAI routes named only the first choice's version

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

An answer for two prompts named version 1, though version 2 had made over 500 of the second choice's 600 tokens. Streams and embeddings on those routes had no label.

## Cause

SGLang builds `metadata` from its first result, and only for whole completions and chats. We had mended only `meta_info`.

## Fix

Each answer and chunk is labelled from the results of the choices that it has. With several, `weight_versions` has the spans of all, each with its `index`, and `weight_version` is that of the choice that ended last.
A list of labels under a new key was the other option. It would have left the old keys wrong, or taken them from programs that read them.

At first other routes, such as `/v1/responses` and `/v1/score`, still named no version, and vLLM's ignored `return_weight_versions`. Each engine has a dozen, with answers of their own types, so no route is hooked.
The one place through which all of an engine's results pass notes them for the HTTP request, and a middleware adds them to whatever JSON goes out. They are at the top level, since a response's `metadata` is the caller's.

**Still open:** only the request that ran the model is labelled, and only if its answer is JSON over HTTP. A stored response that is fetched later, a transcription as plain text and a WebSocket's messages name no version.

## Test

`test_openais_routes_label_every_choice_and_chunk` and `test_an_answer_has_the_label_of_the_choice_that_ended_last` in `python/tests/stacks/test_sglang.py`, and `python/tests/stacks/test_sglang_embeddings.py`.
`test_every_other_route_names_the_version_too` is in the first file, with `test_so_does_a_stored_response`, an expected failure. `test_a_route_that_vllm_doesnt_label_names_its_versions_if_it_is_asked` is in `python/tests/stacks/test_vllm_server.py`.

## Cost

Each chunk of those streams is parsed and written once more. Six more of SGLang's methods are hooked, and two of vLLM's.
