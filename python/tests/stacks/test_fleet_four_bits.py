"""Versions in four bits, against vLLM's real loaders on two ranks, and a real server."""

import os
from pathlib import Path

import pytest
import transformers

from reshard.torch import Publisher

from . import rank
from .models import nudge
from .server import serving
from .test_fleet_loading import OPTIONS, assert_follows_by_deltas, assert_refused, dense, export, publish  # noqa: F401
from .test_vllm_engine import pair  # noqa: F401

pytestmark = pytest.mark.xdist_group("fleet-loading")

PRESETS = ["mxfp4", "nvfp4", "int4"]


def _use_kernels(_rank):
    from . import four_bit_kernels  # noqa: F401


@pytest.fixture
def ranks(pair):  # noqa: F811
    pair.run(_use_kernels)
    return pair


@pytest.mark.parametrize("preset", PRESETS)
def test_an_engine_takes_its_own_boxes_and_deltas(ranks, store, model, publish, export, preset):  # noqa: F811
    ranks.run(rank.boot, export(publish(dense(0), quantize=preset)), {"model": model})
    served = ranks.run(rank.served_format)[0]["quantize"]
    assert_follows_by_deltas(ranks, store, model, export, dense(1), served)


@pytest.mark.parametrize("has_checkpoint", [True, False])
@pytest.mark.parametrize("own", [None, "nvfp4", "int4"])
def test_a_version_in_another_format_is_refused(ranks, model, publish, export, own, has_checkpoint):  # noqa: F811
    ranks.run(rank.boot, start := export(publish(dense(0), quantize=own)), {"model": model})
    for file in [] if has_checkpoint else start.glob("*.safetensors"):
        file.unlink()
    advice = "`quantization_config` of the engine's" if own else "publish without quantize="
    for quantize in (it for it in (None, "fp8-channel", *PRESETS) if it != own):
        assert_refused(ranks, publish(dense(1), quantize=quantize), advice)


def test_a_server_answers_as_the_values_of_each_version_do(store, model, publish, export, monkeypatch):  # noqa: F811
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
    options = [
        "--skip-tokenizer-init",
        "--middleware",
        "reshard.vllm.Followed",
        "--worker-extension-cls",
        "stacks.four_bit_kernels.Worker",
    ]
    trainer, plain = dense(1), transformers.CompressedTensorsConfig(dequantize=True)
    with (
        serving(export(publish(dense(0), quantize="nvfp4")), *options, dev_mode=False) as server,
        Publisher(store, model, trainer, **OPTIONS, quantize="nvfp4") as publisher,
        store.follow(model, server.url) as follower,
    ):
        for _ in range(2):
            nudge(trainer, by=0.3)
            follower.wait(version := publisher.publish().wait())
            values = type(trainer).from_pretrained(export(version), quantization_config=plain)
            assert server.answers_as(values, [5, 17, 300, 41, 9])
            assert not server.answers_as(dense(0), [5, 17, 300, 41, 9])
