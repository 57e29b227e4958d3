"""A plugin's loader and forward pass, which share a cache that the model can't reach."""

import torch

CACHES = {}


def load_weights(model, weights, load):
    """vLLM runs no loader for what it has planned, so this computes with one tensor."""
    CACHES.clear()
    return load(model, ((name, it * 1 if name == "model.norm.weight" else it) for name, it in weights))


def forward(rank: int) -> bool:
    """Return whether the cache is right."""
    from stacks.rank import now

    norm = now.engine.model.model.norm.weight
    return torch.equal(CACHES.setdefault("twice", norm * 2), norm * 2)
