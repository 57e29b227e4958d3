"""Each preset's export of each family, as an engine's own loaders take it. The tests run a few families.

For all of them, which takes about ten minutes:

    scripts/stacks run sglang env -C python/tests python -m stacks.sweep Sglang
    scripts/stacks run vllm env -C python/tests python -m stacks.sweep Vllm
"""

import json
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import every_family
import torch
from conftest import COMMAND, running

import reshard
from reshard._torch.quantising import loadable
from reshard.torch import Publisher

from . import loaders

PRESETS = ["fp8-block", "fp8-channel", "mxfp8"]
#: Other sizes than a tiny model's can leave any layer plain. Here all of one block's are, under this word.
WITH_PLAIN_BLOCKS = ["fp8-block .0.", "fp8-block .1."]
_YARN = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 2.0, "original_max_position_embeddings": 2048}
_DEEPSEEK = {"rope_parameters": _YARN, "moe_layer_freq": 1, "scoring_func": "softmax"}
#: Settings that makers' configs have and engines need, and that transformers' defaults lack.
LACKING = {
    "afmoe": {"score_func": "sigmoid", "route_norm": True},
    "deepseek_v2": _DEEPSEEK,
    "deepseek_v3": _DEEPSEEK | {"topk_method": "noaux_tc", "scoring_func": "sigmoid"},
    "gemma2": {"hidden_act": "gelu_pytorch_tanh"},
    "glm4_moe": {"head_dim": 128},
    "glm4v_moe_text": {"head_dim": 128, "use_qk_norm": False},
    "glm4_moe_lite": {"first_k_dense_replace": 1, "topk_method": "noaux_tc"},
    "gpt_oss": {"swiglu_limit": 7.0},
    "hy_v3": {"first_k_dense_replace": 1, "route_norm": True, "expert_hidden_dim": 128},
    "minimax_m2": {"rotary_dim": 64, "scoring_func": "sigmoid", "use_routing_bias": True},
    "qwen2_vl_vision": {"in_chans": 3},
    "qwen3_5_text": {"full_attention_interval": 2},
    "qwen3_5_moe_text": {"full_attention_interval": 2},
    "qwen3_next": {"full_attention_interval": 2},
}
#: Engines build these at sizes of their own, which take gigabytes.
TOO_LARGE = {"gemma4_unified", "qwen3_asr", "qwen3_omni_moe_thinker", "voxtral"}


def export(store, name: str, trainer: torch.nn.Module, quantize, folder: Path, *options: str) -> Path:
    """It replaces the last export in `folder`, under a new name, since engines cache a path's config."""
    with Publisher(store, name, trainer, names="checkpoint", quantize=quantize) as publisher:
        version = publisher.publish().wait(saved=False)
    shutil.rmtree(folder, ignore_errors=True)
    folder /= str(version)
    command = [*COMMAND, "export", name, folder, *options]
    # What only transformers can't open is exported as it is stored.
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode and "transformers would lose or misread" in done.stderr:
        done = subprocess.run([*command, "--as-stored"], capture_output=True, text=True)
    assert not done.returncode, done.stderr
    path = folder / "config.json"
    config = json.loads(path.read_text(), object_hook=lambda it: it | LACKING.get(it.get("model_type"), {}))
    path.write_text(json.dumps(config))
    return folder


def values(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """The matrices that a model would compute with, which are its codes times their scales."""
    parameters, found = dict(model.named_parameters()), {}
    for name, it in parameters.items():
        # An engine may have tables of positions that no checkpoint fills.
        if it.ndim < 2 or "_scale" in name or "position_embedding" in name:
            continue
        found[name] = it.detach().float()
        scales = parameters.get(f"{name}_scale_inv", parameters.get(f"{name}_scale"))
        if it.dtype == torch.float8_e4m3fn and scales is not None:
            scales = (scales.float() - 127).exp2() if scales.dtype == torch.uint8 else scales.float()
            for axis in (-2, -1):
                step = -(-it.shape[axis] // scales.shape[axis])
                scales = scales.repeat_interleave(step, axis).narrow(axis, 0, it.shape[axis])
            found[name] *= scales
    return found


def _outcome(engine, plain: dict[str, torch.Tensor], folder: Path) -> str:
    try:
        model = engine.load(folder)
    except Exception as error:
        return f"fails: {error!r}"
    found = values(model)
    for name, it in plain.items():
        # An engine may fuse other layers when some are quantised.
        is_comparable = it.isfinite().all() and name in found and found[name].shape == it.shape
        if is_comparable and not (found[name] - it).norm() <= every_family.MAX_ERROR * it.norm():
            return f"wrong: {name}"
    return "right" if any(it.itemsize == 1 for it in model.parameters()) else "not quantised"


def _leaving_plain(words: list[str]):
    loads = loadable._loads
    return mock.patch.object(loadable, "_loads", lambda *it: loads(*it) and not any(map(it[1].count, words)))


def sweep(
    kind: str, name: str, folder: Path, families: list[str], presets=PRESETS
) -> Iterator[tuple[str, str, str]]:
    """Each family and preset, with how its export compares with the engine's load of the plain one."""
    engine = getattr(loaders, kind)()
    # This fills new tensors with NaN, so that one which no loader writes shows.
    torch.use_deterministic_algorithms(True, warn_only=True)
    with reshard.connect() as store:
        for family in families:
            try:
                trainer = every_family.tiny(family)
                plain = values(engine.load(export(store, name, trainer, None, folder)))
            except Exception as error:
                yield family, "plain", f"fails: {error!r}"
                continue
            for preset in presets:
                quantize, *words = preset.split()
                try:
                    with _leaving_plain(words):
                        exported = export(store, name, trainer, quantize, folder)
                except reshard.InvalidArgument:
                    yield family, preset, "refused"
                else:
                    yield family, preset, _outcome(engine, plain, exported)


def _not_right(*arguments) -> dict[tuple[str, str], str]:
    return {(family, preset): it for family, preset, it in sweep(*arguments) if it != "right"}


def apart(function, *arguments):
    """Call it in a new process, since an engine's loaders change theirs for good."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *arguments).result()


def not_right(kind: str, name: str, folder: Path, *families_and_presets) -> dict[tuple[str, str], str]:
    return apart(_not_right, kind, name, folder, *families_and_presets)


if __name__ == "__main__":
    with running(2), tempfile.TemporaryDirectory() as place:
        chosen = sys.argv[2:] or sorted(every_family.CLASSES.keys() - TOO_LARGE)
        for row in sweep(sys.argv[1], "sweep", Path(place, "export"), chosen, PRESETS + WITH_PLAIN_BLOCKS):
            print("SWEPT", *(it.replace("\n", " ")[:200] for it in row), flush=True)
