# A whole version stopped a frozen run for modules that load themselves

**Found by** a tester (a model), before any release had it.

**How it showed.** A worker took a frozen version, and then a whole one with the same tower. It refused every later frozen one if it had torchao's weights, FSDP1's flat parameters, extra state or hooks that rename keys.

**Cause.** [The sums of a frozen part](rollback-keeps-a-later-versions-frozen-part.md) were looked up among the module's parameters and buffers. Those keys aren't there, and a tensor without sums counts as changed.

**Fix.** A quantised tensor's part is summed with its whole. For other keys that aren't there, the old values are those of the state dict that each fetch takes anyway, and the new ones are those that it loads. Asking for another state dict would have been a collective call that only some ranks make.

**Cost.** Under FSDP1, the copy of the frozen part lives until the fetch ends.

**Test.** `test_a_whole_version_may_repeat_frozen_state_that_is_no_parameter_or_buffer` in `python/tests/torch_sync/test_frozen.py`.
