# A beam search had wrong spans

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

With `use_beam_search`, two choices of three tokens got five spans on vLLM's `/invocations`, with indices 0 to 4. `/v1/completions` gave none.

## Cause

Each of the engine's requests counted as a choice, and a beam search makes one for each step of each beam.

## Fix

Those requests get no span, so the answer has no false ones.

**Still open:** a beam search's answer names no version, on any route. vLLM's search keeps no record of which request made a choice's token, and the beams of one step may run on different versions. Right spans need a copy of that search, which was not built.

## Test

`test_the_steps_of_a_beam_search_dont_pass_for_its_choices`, in `python/tests/stacks/test_vllm_server.py`. The next test is expected to fail.

## Cost

None.
