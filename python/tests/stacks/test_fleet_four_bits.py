"""Versions in four bits, against vLLM's real loaders on two ranks, and a real server."""

import os
import re
from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file

from reshard.torch import Publisher

from . import live_rank, rank
from .models import nudge
from .server import serving
from .test_fleet_loading import (
    OPTIONS,
    assert_follows_by_deltas,
    assert_refused,
    dense,
    experts,
    export,
    publish,
)
from .test_vllm_engine import pair

__all__ = ["export", "pair", "publish"]

pytestmark = pytest.mark.xdist_group("fleet-loading")

PRESETS = ["mxfp4", "nvfp4", "int4"]


def _use_kernels(_rank):
    from . import four_bit_kernels  # noqa: F401


@pytest.fixture
def ranks(pair):
    pair.run(_use_kernels)
    return pair


@pytest.mark.parametrize("preset", PRESETS)
def test_an_engine_takes_its_own_boxes_and_deltas(ranks, store, model, publish, export, preset):
    ranks.run(rank.boot, export(publish(dense(0), quantize=preset)), {"model": model})
    served = ranks.run(rank.served_format)[0]["quantize"]
    assert_follows_by_deltas(ranks, store, model, export, dense(1), served)


@pytest.mark.parametrize(
    ("preset", "options"),
    [("mxfp4", {}), ("int4", {}), ("nvfp4", {}), ("nvfp4", {"enable_expert_parallel": True})],
    ids=str,
)
def test_experts_equal_a_cold_start_though_their_scales_move(ranks, store, model, export, preset, options):
    options = options | {"moe_backend": "emulation"}
    with Publisher(store, model, trainer := experts(0), **OPTIONS, quantize=preset) as publisher:
        ranks.run(rank.boot, export(publisher.publish().wait()), {"model": model}, **options)
        layer = trainer.model.layers[1]
        for grown in (None, layer.mlp.experts.gate_up_proj, layer.self_attn.k_proj.weight, None):
            nudge(trainer, by=0.1)
            if grown is not None:
                grown.data.view(-1)[-1] = 20
            ranks.run(rank.update, version := publisher.publish().wait())
            assert [it for it, _ in ranks.run(live_rank.way)] == ["in place"] * 2
    wrong = [
        it for each in ranks.run(live_rank.unlike_a_cold_start, export(version), **options) for it in each
    ]
    # vLLM never initialises the scales for experts' activations, which these formats leave in bf16.
    assert [it for it in wrong if not re.search(r"\.(w\d+_input_|_a\d\.)", it)] == []


@pytest.mark.parametrize("has_checkpoint", [True, False])
@pytest.mark.parametrize("own", [None, "nvfp4", "int4"])
def test_a_version_in_another_format_is_refused(ranks, model, publish, export, own, has_checkpoint):
    ranks.run(rank.boot, start := export(publish(dense(0), quantize=own)), {"model": model})
    for file in [] if has_checkpoint else start.glob("*.safetensors"):
        file.unlink()
    advice = "`quantization_config` of the engine's" if own else "publish without quantize="
    for quantize in (it for it in (None, "fp8-channel", *PRESETS) if it != own):
        assert_refused(ranks, publish(dense(1), quantize=quantize), advice)


def values_of(folder: Path, preset: str) -> torch.nn.Module:
    """The model that an export stands for. transformers would drop the second scale of NVFP4's experts."""
    from .four_bit_kernels import matrix_of

    stored = load_file(folder / "model.safetensors")
    packed = [it.removesuffix("_packed") for it in stored if it.endswith("_packed")]
    assert sum(".experts." in it for it in packed) == 24
    state = {name: it for name, it in stored.items() if name.endswith(".weight")}
    state |= {name: matrix_of(stored, name, preset) for name in packed}
    del (config := transformers.AutoConfig.from_pretrained(folder)).quantization_config
    return transformers.Qwen3MoeForCausalLM.from_pretrained(
        None, config=config, state_dict=state, dtype=torch.float32
    )


# It passes for all `PRESETS`, but each costs a server.
@pytest.mark.parametrize("preset", ["nvfp4"])
def test_a_server_answers_as_a_cold_start_and_the_values_of_each_version_do(
    store, model, export, monkeypatch, preset
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
    options = ["--skip-tokenizer-init", "--middleware=reshard.vllm.Followed", "--moe-backend=emulation"]
    options += ["--worker-extension-cls=stacks.four_bit_kernels.Worker", "--no-enable-prefix-caching"]
    prompt, trainer = [5, 17, 300, 41, 9], experts(0)
    # Rounding must not decide which experts a token gets.
    trainer.config.num_experts_per_tok = 4
    with (
        Publisher(store, model, trainer, **OPTIONS, quantize=preset) as publisher,
        serving(start := export(publisher.publish().wait()), *options, dev_mode=False) as server,
    ):
        cold = server.answer(prompt)
        with store.follow(model, server.url) as follower:
            for _ in range(2):
                for layer in trainer.model.layers:
                    nudge(layer.mlp.experts, by=0.5)
                    nudge(layer.self_attn, by=0.1)
                follower.wait(version := publisher.publish().wait())
                assert server.answers_as(values_of(export(version), preset), prompt)
                assert not server.answers_as(values_of(start, preset), prompt)
            trainer.load_state_dict(experts(0).state_dict())
            follower.wait(publisher.publish().wait())
            assert server.answer(prompt) == cold
