"""Which f32 tensors a trainer publishes in the engine's dtype."""

import torch
import transformers

from reshard.vllm._precision import Precision

from .models import mixture


def cast_names(model: torch.nn.Module) -> set[str]:
    precision = Precision(model, torch.bfloat16)
    cast = {name for name, it in precision.cast(model.named_parameters()) if it.dtype == torch.bfloat16}
    assert cast == set(filter(precision.store_as(), dict(model.named_parameters())))
    return cast


def test_of_mamba_only_the_plain_layers_are_cast():
    config = transformers.MambaConfig(vocab_size=16, hidden_size=16, num_hidden_layers=1)
    layers = {name.split(".")[-2] for name in cast_names(transformers.MambaForCausalLM(config))}
    assert layers == {"embeddings", "in_proj", "x_proj", "dt_proj", "out_proj"}


def test_experts_are_cast_and_their_router_is_not():
    model = mixture(0)
    matrices = {name for name, it in model.named_parameters() if it.ndim > 1}
    assert matrices - cast_names(model) == {f"model.layers.{it}.mlp.gate.weight" for it in (0, 1)}
