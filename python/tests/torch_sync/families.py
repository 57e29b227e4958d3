"""Tiny random models of transformers, and the ways in which trainers and workers shard them."""

from pathlib import Path

import torch
import transformers
from safetensors.torch import load_file
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

from reshard.torch import iter_weights

from .ranks import mesh, same_bits

SIZES = {
    "vocab_size": 52,
    "hidden_size": 16,
    "intermediate_size": 24,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
}
FAMILIES = {
    "llama": ("llama", {}),
    "tied llama": ("llama", {"tie_word_embeddings": True}),
    "mixtral": ("mixtral", {"num_local_experts": 7}),
    "qwen3_moe": ("qwen3_moe", {"num_experts": 14, "num_experts_per_tok": 2, "moe_intermediate_size": 8}),
}
TOKENS = torch.tensor([[3, 1, 41, 5, 9, 26]])


def build(family: str, seed: int, **changes):
    kind, settings = FAMILIES[family]
    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(kind, **SIZES | settings | changes)
    return randomised(transformers.AutoModelForCausalLM.from_config(config))


def randomised(model):
    """Norms start as ones and half of a LoRA as zeros, which would hide a mix-up."""
    with torch.no_grad():
        for parameter in model.parameters():
            parameter.normal_(std=0.3)
    return model.eval()


def under_fsdp(model, on=None):
    for module in [it for it in model.modules() if type(it).__name__.endswith("DecoderLayer")] + [model]:
        fully_shard(module, mesh=on or mesh((8,)))
    return model


def saved(model, folder: Path) -> dict[str, torch.Tensor]:
    model.save_pretrained(folder)
    return load_file(next(folder.glob("*.safetensors")))


def wholes(model) -> dict[str, torch.Tensor]:
    state = model.state_dict()
    return {key: it.full_tensor() if isinstance(it, DTensor) else it.clone() for key, it in state.items()}


def assert_same(actual: dict[str, torch.Tensor], expected: dict[str, torch.Tensor]) -> None:
    assert sorted(actual) == sorted(expected)
    assert [name for name in expected if not same_bits(actual[name], expected[name])] == []


def stored(store, model: str) -> dict[str, torch.Tensor]:
    return dict(iter_weights(store, model))


@torch.no_grad()
def logits(model) -> torch.Tensor:
    return model(TOKENS).logits
