"""Buffers that may be the trainer's own, such as a counter.

A trainer can't tell which of its buffers an engine computes with, so it publishes all, and says in the
version's `meta` which tensors they are. An engine may lack those. Any other tensor that it lacks shows that
the version is of another model.
"""

from __future__ import annotations

import itertools
import re
from collections.abc import Iterable

import torch

import reshard
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.modules import persistent_buffers

from .forms import ending

#: The parameter that holds a layer's weights, plain or quantised.
WEIGHT = re.compile(r"[._]q?weight(_packed)?$")
#: Its value lists how the buffers' names end, since a publisher may give them other beginnings.
META_KEY = "reshard.buffers"
#: What a layer calls the buffers from which it works out its weight, such as a scale or a mask.
OF_A_WEIGHT = re.compile("weight|scale|zero|mask", re.IGNORECASE)


def endings_of(module: torch.nn.Module) -> set[str]:
    """For each buffer, the shortest end of its name that no parameter's has."""
    if not (buffers := persistent_buffers(module)):
        return set()
    taken = {end for name, _ in module.named_parameters(remove_duplicate=False) for end in _ends(name)}
    shortest = (next((it for it in _ends(name) if it not in taken), None) for name in buffers)
    return set(filter(None, shortest))


def meta_for(endings: set[str]) -> dict[str, list[str]] | None:
    return {META_KEY: sorted(endings)} if endings else None


def marks_of(info: reshard.Info) -> list[str]:
    listed = info.meta.get(META_KEY) if isinstance(info.meta, dict) else None
    return listed if isinstance(listed, list) else []


def unfamiliar(model: torch.nn.Module, info: reshard.Info, known: Iterable[str]) -> set[str]:
    """The version's buffers that neither the model nor its checkpoint has, under a name that ends alike."""
    if not (listed := marks_of(info)):
        return set()
    own = itertools.chain(known, dict(model.named_parameters()), persistent_buffers(model))
    familiar = set(map(ending, own))
    found = {
        name
        for name in info.tensors
        if ending(name) not in familiar and any(it in listed for it in _ends(name))
    }
    weights = {
        name.rpartition(".")[0]: dtype_of(it)
        for name, it in info.tensors.items()
        if name not in found and WEIGHT.search(name)
    }
    return {name for name in found if not _decodes(name, weights.get(name.rpartition(".")[0]))}


def _decodes(name: str, weight: torch.dtype | None) -> bool:
    """Whether the weight beside a buffer may mean something else without it, as a quantised one does."""
    if weight is None:
        return False
    is_plain = weight.is_floating_point and weight.itemsize > 1
    return not is_plain or bool(OF_A_WEIGHT.search(name.rpartition(".")[2]))


def _ends(name: str) -> list[str]:
    parts = name.split(".")
    return [".".join(parts[start:]) for start in reversed(range(len(parts)))]
