# vLLM refused a `ModuleSource` with a buffer of the trainer's own

## Found by

An independent tester of tied weights and buffers (a model).

## How it showed

A trainer's module had a counter as a persistent buffer. With vLLM 0.36 and a direct reload, `send_weights()` failed with HTTP 500: "There is no module or parameter named 'tokens_seen'".
If the ranks' counters differed, the publish itself was refused. The same trainer had worked before a `ModuleSource` gave buffers.

## Cause

A `ModuleSource` gives every persistent buffer, since an engine needs those of its checkpoint. Every rank published each, and the engine handed each to vLLM's
loader, which raises for a name that it doesn't know.

## Fix

For a `ModuleSource` or a module, the trainer's engine lists in the version's `meta` how the buffers' names end. A worker gives the loader each such tensor
by itself, if neither its model nor its checkpoint has one that ends alike, and goes on if the loader doesn't know the name.
A `ModuleSource`'s buffer that isn't sharded comes from the first rank that has it, as under DDP.

## Rejected

Leaving out every unknown name would hide a wrong model. Leaving out unknown buffers without asking the loader would drop one that it
renames, when the checkpoint's files aren't on the host.

## Test

`test_a_buffer_of_the_trainers_own_is_no_obstacle` and `test_a_buffer_that_only_the_loader_knows_is_loaded` in `python/tests/stacks/test_vllm_tensors.py`.
The first used to publish with a bare `Publisher`. It now uses the trainer's engine, as the case that showed the bug did.
`test_a_buffer_in_which_the_ranks_differ_is_the_first_ranks` in `test_vllm_server.py` uses two ranks and a real server.

## Cost

Each worker pulls such buffers whole, and calls the loader once for each. The first send has one more vote.
