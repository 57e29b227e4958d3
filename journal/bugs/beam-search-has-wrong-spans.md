# A beam search had wrong spans

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

With `use_beam_search`, two choices of three tokens got five spans on vLLM's `/invocations`, with indices 0 to 4. `/v1/completions` gave none.

## Cause

Each of the engine's requests counted as a choice, and a beam search makes one for each step of each beam.

## Fix

At first those requests only got no span, and we thought that right ones needed a copy of vLLM's search. It keeps no record of which request made a choice's token, and the beams of one step may run on different versions.

But a choice does keep the very objects with the log-probabilities from which each token was picked. So the search gets a client that marks those with their step's version, and each choice's spans are read off them.
They are in the choice, as for any completion or chat, and at the top level on other routes.

## Test

`test_a_beam_search_names_its_versions` and `test_a_beams_spans_follow_its_own_ancestors`, in `python/tests/stacks/test_vllm_server.py`.

## Cost

Each step's log-probabilities are copied once. One more of vLLM's methods is hooked.
