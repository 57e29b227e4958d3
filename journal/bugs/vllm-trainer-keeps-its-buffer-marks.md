# vLLM's trainer kept the buffer marks of its first send

## Found by

A lead from reading the code, which a developer (a model) reproduced in a test.

## How it showed

A buffer became a parameter of the same name between two sends, and later versions still marked it as a buffer. By reading, a worker that
had no place for it then skipped it, where it should refuse the version. After the reverse change, a send of a buffer in which the ranks differ failed.

## Cause

The marks, and which rank publishes each buffer, were worked out when the publisher opened. It stays open while the names, shapes and dtypes are the same.

## Fix

The ranks tell each other their buffers in the vote that begins each send. If any rank's have changed, all make a new publisher.

## Test

`test_a_buffer_that_becomes_a_parameter_between_two_sends_loses_its_mark` in `python/tests/stacks/test_vllm_tensors.py`, and
`test_a_parameter_that_becomes_a_buffer_between_two_sends_is_marked` in `test_vllm_server.py`.

## Cost

No more votes. Each send walks the module: for a Llama of 80 layers on a busy host, 4 ms of CPU, or 10 ms if it has a persistent buffer. A `ModuleSource` is walked once more.
