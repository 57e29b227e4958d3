# A server that started from the store asked for sentencepiece

## Found by

Publishing as the manual's first example did, and starting vLLM with `--load-format reshard`.

## How it showed

The server ended with transformers' advice to install sentencepiece or tiktoken.

## Cause

A `Publisher` adds a model's config, but has no tokenizer unless it is given one.

## Fix

A server that needs the version's tokenizer refuses one that has only configs and code, and says what to do. The example publishes the tokenizer.

## Test

`test_a_version_without_a_tokenizer_is_refused_if_the_server_needs_one`.
