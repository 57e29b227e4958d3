"""Tests of `reshard.torch`."""
