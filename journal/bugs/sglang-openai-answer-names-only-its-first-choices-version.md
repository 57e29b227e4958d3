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

That still left three kinds of answer, in both engines:

| Answer | Its label |
|---|---|
| A stored response, fetched or cancelled later | Whenever the engine stores a response, the labels of the request that does so are kept beside it. Noting them by the id in the request would have let a refused request with a used id replace them. |
| Anything but JSON, such as a transcription in plain text | A header lists the versions. |
| A WebSocket's message | It lists the versions that have run the session so far. |

The last two have no spans of tokens, since a long recording would outgrow a proxy's room for headers, and make each message longer than the last. They were tested with stand-in routes, and with no model of speech.

## Test

`test_openais_routes_label_every_choice_and_chunk` and `test_an_answer_has_the_label_of_the_choice_that_ended_last` in `python/tests/stacks/test_sglang.py`, and `python/tests/stacks/test_sglang_embeddings.py`.
`test_every_other_route_names_the_version_too` is in the first file, with the two after it. `test_a_route_that_vllm_doesnt_label_names_its_versions_if_it_is_asked` and the next are in `python/tests/stacks/test_vllm_server.py`.

## Cost

Each chunk of those streams is parsed and written once more. Six more of SGLang's methods are hooked, and two of vLLM's. A stored response keeps its labels for as long as the engine keeps it.
