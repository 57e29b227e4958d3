# A dummy start keeps random scales for the KV cache

Found by the fleet example's comparison with a cold start, when it first had an FP8 replica.

With a `compressed-tensors` config, each attention layer has `q_scale`, `k_scale`, `v_scale` and their zero points as parameters, with defaults for checkpoints that lack them.
`--load-format dummy` fills those with noise of about 1e-3, and no version writes them. Twelve of a tiny model's 34 tensors differed from a cold start's.
Answers were equal with a bf16 cache, which ignores the scales. An FP8 cache would divide by them.

Skipping the dummy load altogether would keep every default, but vLLM's first run would then compute with uninitialised memory. So the back end puts back only attention's scales and zero points, before vLLM processes them.
`test_trl_example.py` fails without that.
