# Streamed chunks and partial rollouts named the wrong version

**Found by** an independent tester of the documented limits (a model).

**How it showed.** With `--stream-interval 8`, 114 of 393 tokens came in chunks that named another version. The manual also admitted that verl's client for partial rollouts gave an answer's first step as its last.

**Cause.** SGLang's scheduler labelled only the last chunk, and the others got the HTTP process's label. verl's client reads one step for each part of an answer.

**Fix.** The scheduler gives every chunk its spans. verl's client takes the steps from the first and last parts that have tokens. At first a part that was aborted with none counted too, and could hide staleness.
`stacks/test_verl.py` checks the steps of a real replica's answer against the weights that explain its log-probabilities.

**Test.** `test_a_request_goes_on_with_the_new_version_and_a_callers_pause_stays`, in `python/tests/stacks/test_sglang.py`.

**Cost.** Each streamed chunk is longer by its spans.
