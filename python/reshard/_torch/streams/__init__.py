"""Tensors that come one at a time: from a source that yields them, or for an engine's `load_weights`."""
