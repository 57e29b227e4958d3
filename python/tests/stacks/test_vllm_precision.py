"""Which f32 tensors a trainer publishes in the engine's dtype."""

import torch
import transformers

from reshard.torch import Publisher
from reshard.vllm._precision import Precision

from .models import SIZES, mixture


def cast_names(model: torch.nn.Module) -> set[str]:
    precision = Precision(model, torch.bfloat16)
    cast = {name for name, it in precision.cast(model.named_parameters()) if it.dtype == torch.bfloat16}
    dtype_of = precision.store_as().dtype_of
    assert cast == {name for name, it in model.named_parameters() if dtype_of(name, {name: it})}
    return cast


def test_of_mamba_only_the_plain_layers_are_cast():
    config = transformers.MambaConfig(vocab_size=16, hidden_size=16, num_hidden_layers=1)
    layers = {name.split(".")[-2] for name in cast_names(transformers.MambaForCausalLM(config))}
    assert layers == {"embeddings", "in_proj", "x_proj", "dt_proj", "out_proj"}


def test_experts_are_cast_and_their_router_is_not():
    model = mixture(0)
    matrices = {name for name, it in model.named_parameters() if it.ndim > 1}
    assert matrices - cast_names(model) == {f"model.layers.{it}.mlp.gate.weight" for it in (0, 1)}


def test_a_buffer_that_the_checkpoint_renames_is_not_cast(store, model):
    experts = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    config = transformers.AutoConfig.for_model(
        "hy_v3", **SIZES, **experts, num_key_value_heads=2, intermediate_size=64
    )
    trainer = transformers.AutoModelForCausalLM.from_config(config)
    store_as = Precision(trainer, torch.bfloat16).store_as()
    with Publisher(store, model, trainer, names="checkpoint", store_as=store_as) as publisher:
        tensors = store.info(model, publisher.publish().wait()).tensors
    assert tensors["model.layers.1.mlp.expert_bias"].dtype == "f32"
    assert {it.dtype for it in tensors.values() if len(it.shape) == 1} == {"f32"}
    assert {it.dtype for it in tensors.values() if it.name.endswith("_proj.weight")} == {"bf16"}
