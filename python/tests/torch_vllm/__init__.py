"""Tests of `reshard.vllm`."""
