"""Checkpoints with an MTP layer, which transformers' own models lack, and engines that speculate on CPUs."""

import contextlib
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import torch
import transformers
from conftest import COMMAND
from safetensors.torch import load_file, save_file

from reshard.torch import Publisher

from . import models

PROMPT = [5, 17, 300]
FROZEN = "model.embed_tokens"


def _qwen3_next(seed: int, **changes) -> torch.nn.Module:
    sizes = {"num_key_value_heads": 2, "head_dim": 64, "num_experts": 4, "num_experts_per_tok": 2}
    sizes |= {"moe_intermediate_size": 128, "shared_expert_intermediate_size": 128, "intermediate_size": 128}
    sizes |= {
        "linear_num_key_heads": 2,
        "linear_num_value_heads": 4,
        "layer_types": ["linear_attention", "full_attention", "full_attention"],
    }
    return models._random(transformers.Qwen3NextConfig(**models.SIZES | sizes | changes), seed)


FAMILIES = {"glm": models.glm, "deepseek": models.deepseek, "qwen3_next": _qwen3_next}


def is_drafts(name: str) -> bool:
    return name.startswith(("mtp.", "model.layers.2."))


def is_trained(name: str) -> bool:
    return not name.startswith(FROZEN)


def tensors(family: str, seed: int, folder: Path) -> dict[str, torch.Tensor]:
    """Those of a model of two layers, whose third is the draft's. It is also saved."""
    model = FAMILIES[family](seed, num_hidden_layers=3).bfloat16()
    models.save(model, folder)
    state = {name: it.clone() for name, it in load_file(folder / "model.safetensors").items()}
    width, config = model.config.hidden_size, model.config
    if family == "qwen3_next":
        state = {name.replace("model.layers.2.", "mtp.layers.0."): it for name, it in state.items()}
        more = {f"mtp.{it}": [width] for it in ("norm", "pre_fc_norm_embedding", "pre_fc_norm_hidden")}
        more["mtp.fc"] = [width, 2 * width]
        config.update({"layer_types": config.layer_types[:2], "full_attention_interval": 2})
    else:
        more = {it: [width] for it in ("enorm", "hnorm", "shared_head.norm")} | {
            "eh_proj": [width, 2 * width]
        }
        # No engine uses these two, and they must not reach the target's.
        more |= {it: [config.vocab_size, width] for it in ("embed_tokens", "shared_head.head")}
        more = {f"model.layers.2.{name}": it for name, it in more.items()}
    state |= {f"{name}.weight": torch.randn(it).bfloat16() for name, it in more.items()}
    config.update({"num_hidden_layers": 2, "num_nextn_predict_layers": 1})
    config.save_pretrained(folder)
    save(state, folder)
    return state


def save(state: dict[str, torch.Tensor], folder: Path) -> Path:
    # An engine may have mapped the old file.
    (file := folder / "model.safetensors").unlink()
    save_file(state, file, {"format": "pt"})
    return folder


def fitted(seed: int, folder: Path) -> dict[str, torch.Tensor]:
    """A GLM-4.5 whose draft guesses every token of its own version, and almost none of another's.

    The layers add nothing, so the next token follows from the last one, and from the signs of the last norm.
    """
    state = tensors("glm", seed, folder)
    for name, it in state.items():
        it.mul_(not name.endswith(("o_proj.weight", "down_proj.weight")))
    width = len(norm := state["model.norm.weight"].normal_().sign_())
    own = {"enorm": torch.ones(width), "hnorm": torch.ones(width), "eh_proj": torch.eye(width, 2 * width)}
    for name, it in (own | {"shared_head.norm": norm}).items():
        state[f"model.layers.2.{name}.weight"].copy_(it)
    save(state, folder)
    return state


def nudge(state: dict[str, torch.Tensor], chosen=lambda _: True) -> None:
    for values in (it.view(-1) for name, it in state.items() if chosen(name)):
        values[torch.randint(len(values), [1 + len(values) // 50])] += 0.25


@contextlib.contextmanager
def quantising(store, model: str, folder: Path, preset: str) -> Iterator[Callable[[], tuple[int, Path]]]:
    """Gives a call that publishes a DeepSeek's next step, and returns the version and its export."""
    state = tensors("deepseek", 0, folder / "plain")

    def step() -> tuple[int, Path]:
        nudge(state)
        export = folder / str(version := publisher.publish().wait())
        subprocess.run([*COMMAND, "export", model, export, "--as-stored"], check=True)
        return version, export

    files = {"config.json": (folder / "plain/config.json").read_text()}
    with Publisher(store, model, state, quantize=preset, files=files) as publisher:
        yield step


def triton_in(folder: Path) -> Path:
    """A folder for vLLM's path that has only the Triton which was installed for SGLang."""
    folder.mkdir()
    (triton,) = Path(sys.prefix).glob("releases/sglang-*/triton")
    (folder / "triton").symlink_to(triton)
    return folder
