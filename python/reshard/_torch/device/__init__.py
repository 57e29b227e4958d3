"""Tensors on an accelerator."""
