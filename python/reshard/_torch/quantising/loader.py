"""What transformers will make of a version's tensors, by the model that it builds from its config."""

from __future__ import annotations

import copy
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import torch

from reshard._torch.hf import pretrained as _pretrained
from reshard._torch.hf.skeleton import Origins, built, quietly, skeleton_of
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.state import Origin, Scan

from .scheme import COMPRESSED, Scheme


class Loader(NamedTuple):
    """One rank finds it out for all. It is empty if transformers doesn't know the family."""

    origins: Origins = Origins()
    #: The rest have the model's keys. These are the weights of layers that aren't linear.
    of_other_layers: frozenset[str] = frozenset()
    #: Those of the towers for images and sound.
    beside: frozenset[str] = frozenset()
    #: Those of the layers that its quantiser leaves plain, whatever the config lists.
    unquantised: frozenset[str] = frozenset()
    tied: frozenset[str] = frozenset()

    @staticmethod
    def of(config: str | None, scheme: Scheme) -> Loader:
        if config is None or (skeleton := skeleton_of(config)) is None:
            return Loader()
        model, origins = skeleton
        found = of_other_layers(model), _pretrained.beside_the_language_model(model)
        keys = *found, _unquantised(model, scheme), _pretrained.ties(model)
        return Loader(origins, *map(frozenset, keys))

    def origins_in(self, scan: Scan, names: Iterable[str]) -> Mapping[str, Sequence[Origin]]:
        """A model that is published under its checkpoint's names knows them itself."""
        return scan.origins() or {name: found for name in names if (found := self.origins.of(name))}


def of_other_layers(module: torch.nn.Module | None) -> set[str]:
    """The keys of the weights that no linear layer has, such as an embedding's."""
    return {
        f"{_names.key_prefix(path)}weight"
        for path, layer in (module.named_modules(remove_duplicate=False) if module is not None else ())
        # FSDP1 may leave only a view of its flat parameter.
        if ("weight" in layer._parameters or "weight" in vars(layer)) and not _loads_as_linear(layer)
    }


def _loads_as_linear(layer: torch.nn.Module) -> bool:
    """For bitsandbytes, transformers puts a linear layer in place of a `Conv1D`, and notes the old class."""
    return any("Linear" in it.__name__ for it in getattr(layer, "source_cls", type(layer)).__mro__)


def _unquantised(model: Any, scheme: Scheme) -> set[str]:
    """The keys of the matrices with no scales where transformers keeps a checkpoint in FP8, as on GPUs."""
    matrices = {key for key, it in model.named_parameters() if it.ndim == 2}
    if scheme.config["quant_method"] == COMPRESSED:
        # compressed-tensors takes the class that the config names, and those derived from it.
        linear = (path for path, it in model.named_modules() if isinstance(it, torch.nn.Linear))
        return matrices - {f"{it}.weight" for it in linear}
    from transformers import FineGrainedFP8Config
    from transformers.quantizers.quantizer_finegrained_fp8 import FineGrainedFP8HfQuantizer

    quantised = built((type(model), copy.deepcopy(model.config)))
    # Stacks of experts have rules of their own, and replacing one changes a class of transformers for good.
    settings = FineGrainedFP8Config(modules_to_not_convert=[r".*\.experts$"])
    with quietly(), torch.device("meta"):
        FineGrainedFP8HfQuantizer(settings, pre_quantized=True).preprocess_model(quantised)
    return matrices - {
        it.removesuffix("_scale_inv") for it, _ in quantised.named_parameters() if "_scale_inv" in it
    }
