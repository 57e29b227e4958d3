"""The adapters for vLLM, TRL and verl, against the real packages. `scripts/stacks test` runs them."""
