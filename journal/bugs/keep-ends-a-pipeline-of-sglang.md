# A load with `keep` ends a pipeline of SGLang

## How it showed

With `--pp-size=2` and `--running keep`, both stages exited with "req_to_token_pool memory leak detected". It needs a load that comes while the only running requests are in their last prefill, so a busy server hid it.

## Cause

`keep` uses SGLang's pause in place, which a pipeline takes once its steps have ended. A request that has just been prefilled is then only in its micro-batch's last batch, until the next step merges it.
SGLang's test for idleness doesn't look there. Without a pause the next step always comes first. With one, the check of an idle server found a row in use.

## Fix

A pipeline isn't drained while a last batch has a request that holds a KV cache. That covers a user's own pause in place too.

## Test

`check_loads_after_prefills`, in the pipeline's case of `test_sglang_parallel.py`. The server exits without the fix.
