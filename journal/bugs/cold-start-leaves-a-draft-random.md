# A cold start leaves a draft from another checkpoint with random weights

## How it showed

A server with `--load-format reshard` and a draft that has a checkpoint of its own, as EAGLE's does, accepted none of the draft's tokens where it should have accepted all. That was so in vLLM and in SGLang.
Answers stayed right, so the only sign was that speculation slowed the server down.

## Cause

The option [starts the engine as a dummy](../cold-start.md), and both engines give a draft the target's load format. Versions fill only a draft from the target's own checkpoint.

## Fix

Such a draft gets the load format that it would have had without the option, unless the user has given it one. A draft whose path is the model's name in the store is the target's own, so it gets the target's folder.

## Tests

`test_only_a_draft_that_versions_fill_starts_as_a_dummy`, for each engine in `python/tests/stacks`, checks the arguments. Real servers were run once, and then accepted every token.
