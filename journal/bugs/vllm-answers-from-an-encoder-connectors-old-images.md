# vLLM answered from an encoder connector's old images

**Found by** an independent tester (a model).

**How it showed.** After a load, an image that the old version had seen was off by 2.14 in log-probability from a fresh engine.

**Cause.** A load looked only at the KV connector. vLLM's reset of the encoder's does nothing unless its class has a `reset`, and in 0.34 none has.

**Fix.** With every `running`, that connector must have its own `reset`, and [be private](../outside-caches.md) or allowed.

**Cost.** An engine with another one takes no version.

**Test.** `test_an_encoders_connector_must_be_private_and_have_a_reset`, in `python/tests/stacks/test_vllm_connectors.py`.
