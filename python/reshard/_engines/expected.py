"""The tensors that an engine's own config stands for, for when its checkpoint isn't on this host."""

from __future__ import annotations

import copy
import logging
from typing import Any

import torch
import transformers

from reshard._torch.hf.pretrained import saved_form
from reshard._torch.tensors.tracing import stand_in

from .forms import Form


def forms_by_config(config: Any, log: logging.Logger) -> dict[str, Form]:
    """What transformers would save of this model, unquantised. It is empty if transformers can't make it."""
    try:
        with torch.device("meta"):
            model = _model(config)
        state = model.state_dict().items()
        inputs = {key: stand_in(at, tuple(it.shape), it.dtype) for at, (key, it) in enumerate(state)}
        saved = saved_form(model, inputs)
    except Exception as error:
        # Engines serve models that transformers lacks, and a model's own code may raise anything.
        log.warning("reshard has only the engine's loaders to tell this model's shapes by: %r", error)
        return {}
    return {name: Form(tuple(it.shape), "f32") for name, it in saved.items() if it.dtype.is_floating_point}


def _model(config: Any) -> Any:
    own = copy.deepcopy(config.hf_config)
    if (kind := getattr(transformers, own.architectures[0], None)) is not None:
        # An engine has its own classes for some configs.
        return kind(kind.config_class.from_dict(own.to_dict()))
    auto: Any = transformers.AutoModelForCausalLM
    return auto.from_config(own, trust_remote_code=getattr(config, "trust_remote_code", False))
