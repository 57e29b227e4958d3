# vLLM's trainer keeps the buffer marks of its first send

## Found by

A lead from reading the code, which a developer (a model) reproduced in a test.

## How it shows

A buffer becomes a parameter of the same name between two sends, and later versions still mark it as a buffer. By reading, a worker that
has no place for it then skips it, where it should refuse the version.

## Cause

The marks are worked out when the publisher opens. It stays open while the names, shapes and dtypes are the same.

## Fix

Open. None has been tried. The ranks could agree on the marks at each send, for one more vote.

## Test

The expected failure `test_a_buffer_that_becomes_a_parameter_between_two_sends_loses_its_mark`, in `python/tests/stacks/test_vllm_engine.py`.
