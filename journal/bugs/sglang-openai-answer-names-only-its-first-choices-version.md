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

Other routes, such as `/v1/responses` and `/v1/score`, name no version.

## Test

`test_openais_routes_label_every_choice_and_chunk` and `test_an_answer_has_the_label_of_the_choice_that_ended_last` in `python/tests/stacks/test_sglang.py`, and `python/tests/stacks/test_sglang_embeddings.py`.

## Cost

Each chunk of those streams is parsed and written once more. Six more of SGLang's methods are hooked.
