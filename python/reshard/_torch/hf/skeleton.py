"""The model that transformers builds from a version's config, on the meta device.

It tells a dict, a generator and Megatron's shards what a module knows of itself, and all of them what a
loader will make of each tensor. One rank builds it when a publisher opens.
"""

from __future__ import annotations

import contextlib
import functools
import json
import re
import warnings
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import torch

from reshard import InvalidArgument
from reshard._torch.tensors.modules import persistent_buffers
from reshard._torch.tensors.origins import inputs_of
from reshard._torch.tensors.state import Origin
from reshard._torch.tensors.tracing import stand_in

from . import pretrained as _pretrained

#: Where to find the class of a config that names none.
AUTO_CLASSES = ("IMAGE_TEXT_TO_TEXT_", "CAUSAL_LM_", "SEQ_TO_SEQ_CAUSAL_LM_", "")
_EXPERTS_NUMBER = re.compile(r"(?<=experts\.)(expert_)?\d+(?=\.)")


class Origins(dict[str, list[Origin]]):
    """By a tensor's name in the checkpoint or in the model. The experts of one stack share an entry."""

    def of(self, name: str) -> list[Origin] | None:
        return self.get(name) or self.get(_EXPERTS_NUMBER.sub("*", name))


class Skeleton(NamedTuple):
    """Nobody may change its model, which the next publisher gets too."""

    model: Any
    origins: Origins


@functools.lru_cache(4)
def skeleton_of(config: str) -> Skeleton | None:
    """None if transformers isn't installed, or can't build this model from its own code."""
    try:
        model = built(_class_and_config(config))
    except Exception:
        # Each family has checks of its own, and some need other packages.
        return None
    return Skeleton(model, _origins(model))


def built(kind: tuple[Any, Any]) -> Any:
    """A model of this class and config."""
    with quietly(), torch.random.fork_rng(devices=[]), torch.device("meta"):
        return kind[0](kind[1])


@contextlib.contextmanager
def quietly() -> Iterator[None]:
    """What transformers has to say of a skeleton is of no use to the trainer."""
    from transformers.utils import logging

    level = logging.get_verbosity()
    logging.set_verbosity_error()  # type: ignore[no-untyped-call]
    try:
        with warnings.catch_warnings(action="ignore"):
            yield
    finally:
        logging.set_verbosity(level)


def _class_and_config(text: str) -> tuple[Any, Any]:
    import transformers
    from transformers.models.auto import modeling_auto

    settings = json.loads(text, object_hook=lambda it: float(it["__float__"]) if "__float__" in it else it)
    settings.pop("quantization_config", None)
    family = settings["model_type"]
    tables = (getattr(modeling_auto, f"MODEL_{it and 'FOR_'}{it}MAPPING_NAMES") for it in AUTO_CLASSES)
    name, *_ = settings.get("architectures") or [it[family] for it in tables if family in it]
    with quietly():
        return getattr(transformers, name), transformers.CONFIG_MAPPING[family].from_dict(settings)


def _origins(model: Any) -> Origins:
    tensors = {**dict(model.named_parameters(remove_duplicate=False)), **persistent_buffers(model)}
    inputs = {key: stand_in(at, tuple(it.shape), it.dtype) for at, (key, it) in enumerate(tensors.items())}
    shared, upright = _pretrained.ties_and_head(model), _pretrained.stacks_with_inputs_last(model)
    wholes = [Origin(key, True, key in shared, key in upright) for key in tensors]
    saved: Mapping[str, Any] = {}
    with contextlib.suppress(InvalidArgument):
        saved = _pretrained.saved_form(model, inputs)
    origins = Origins({it.key: [it] for it in wholes})
    for name, tensor in saved.items():
        sources = [wholes[at] for at in sorted(inputs_of(tensor.origins))]
        if all(tensor.origins == inputs[it.key].origins for it in sources):
            origins[name] = sources
        else:
            origins[_EXPERTS_NUMBER.sub("*", name)] = [it._replace(is_whole=False) for it in sources]
    return origins
