"""Buffers that may be the trainer's own, such as a counter.

A trainer can't tell which of its buffers an engine computes with, so it publishes all, and says in the
version's `meta` which tensors they are. An engine may lack those. Any other tensor that it lacks shows that
the version is of another model.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterable

import torch

import reshard
from reshard.torch._modules import persistent_buffers

from ._fit import ending

#: Its value lists how the buffers' names end, since a publisher may give them other beginnings.
META_KEY = "reshard.buffers"


def endings_of(module: torch.nn.Module) -> set[str]:
    """For each buffer, the shortest end of its name that no parameter's has."""
    taken = {end for name, _ in module.named_parameters(remove_duplicate=False) for end in _ends(name)}
    shortest = (
        next((it for it in _ends(name) if it not in taken), None) for name in persistent_buffers(module)
    )
    return set(filter(None, shortest))


def meta_for(endings: set[str]) -> dict[str, list[str]] | None:
    return {META_KEY: sorted(endings)} if endings else None


def unfamiliar(model: torch.nn.Module, info: reshard.Info, known: Iterable[str]) -> set[str]:
    """The version's buffers that neither the model nor its checkpoint has, under a name that ends alike."""
    listed = info.meta.get(META_KEY) if isinstance(info.meta, dict) else None
    if not isinstance(listed, list):
        return set()
    own = itertools.chain(known, dict(model.named_parameters()), persistent_buffers(model))
    familiar = set(map(ending, own))
    return {
        name
        for name in info.tensors
        if ending(name) not in familiar and any(it in listed for it in _ends(name))
    }


def offer(model: torch.nn.Module, name: str, tensor: torch.Tensor) -> set[str]:
    """Load a buffer unless the model has no place for it. Only its loader knows, since that may rename it."""
    try:
        return set(model.load_weights([(name, tensor)]) or ())  # type: ignore[operator]
    except KeyError:
        return set()
    except (ValueError, AttributeError) as error:
        if not any(it in str(error) for it in ("no module or parameter named", "has no attribute")):
            raise
        return set()


def _ends(name: str) -> list[str]:
    parts = name.split(".")
    return [".".join(parts[start:]) for start in reversed(range(len(parts)))]
