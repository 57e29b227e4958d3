"""Versions of another model that vLLM's own loaders would take."""

import pytest
import torch

from reshard.torch import Publisher, iter_weights

from . import rank
from .models import glm, llama, mixture
from .test_fleet_loading import assert_refused
from .test_vllm_engine import pair, publish, publish_source, start

__all__ = ["pair", "publish", "start"]

pytestmark = pytest.mark.xdist_group("vllm-fit")
both_modes = pytest.mark.parametrize("mode", ["direct", "layerwise"])


@both_modes
@pytest.mark.parametrize("is_known", [True, False], ids=["a model of transformers", "one of vLLM alone"])
def test_an_engine_without_a_checkpoint_trusts_no_versions_shapes(
    pair, publish, start, model, mode, is_known
):
    (start / "model.safetensors").unlink()
    pair.run(rank.boot, start, {"model": model}, mode=mode, load_format="dummy")
    if not is_known:
        pair.run(rank.hide_from_transformers)
    old = pair.run(rank.weights)
    for changes, named in [
        ({"intermediate_size": 1024}, "down_proj.weight"),
        ({"mlp_bias": True}, "down_proj.bias"),
    ]:
        calls = pair.start(rank.update, publish(llama(1, **changes))[0])
        assert all(named in str(it) for it in [call.exception() for call in calls])
        assert pair.run(rank.weights) == old
    version, folder = publish(llama(1))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_nor_does_it_trust_experts_or_fused_parts(pair, store, publish, model):
    (first := publish(mixture(0))[1]).joinpath("model.safetensors").unlink()
    pair.run(rank.boot, first, {"model": model}, load_format="dummy")
    for inner in (64, 256):
        assert_refused(
            pair, publish(mixture(1, moe_intermediate_size=inner))[0], "experts.0.down_proj.weight"
        )
    publish(mixture(1))
    partial = dict(iter_weights(store, model, keep=lambda it: "1.self_attn.k_proj" not in it))
    assert_refused(pair, publish_source(store, model, partial), "part of a fused parameter")


@both_modes
def test_a_bias_that_the_engine_lacks_is_refused(pair, publish, start, model, mode):
    pair.run(rank.boot, start, {"model": model}, mode=mode)
    assert_refused(pair, publish(llama(1, attention_bias=True))[0], "k_proj.bias")


def test_so_is_a_heads_bias_unless_the_engine_makes_room_for_it(pair, store, publish, model):
    """vLLM runs Llama by its back end for transformers, which does."""
    pair.run(rank.boot, publish(glm(0, tie_word_embeddings=True))[1], {"model": model})
    with_head = {**dict(iter_weights(store, model)), "lm_head.bias": torch.ones(1024)}
    assert_refused(pair, publish_source(store, model, with_head), "lm_head.bias")


def test_each_versions_config_is_compared_though_its_tensors_are_as_before(pair, store, start, model):
    pair.run(rank.boot, start, {"model": model}, hf_overrides={"rms_norm_eps": 1e-4})
    with Publisher(store, model, trainer := llama(1), names="checkpoint") as publisher:
        pair.run(rank.update, publisher.publish().wait())
        trainer.config.update({"use_cache": False, "eos_token_id": 7, "rms_norm_eps": 1e-4})
        pair.run(rank.update, publisher.publish().wait())
        trainer.config.rope_parameters["attention_factor"] = 2.0
        assert_refused(pair, publisher.publish().wait(), r"attention_factor=2\.0, and the engine's has no ")
        del trainer.config.rope_parameters["attention_factor"]
        trainer.config.rope_parameters["rope_theta"] = 1e6
        pair.run(rank.wait_until_staged, version := publisher.publish().wait())
        assert_refused(pair, version, r"rope_theta=1000000\.0, and the engine's has 10000\.0")
    with Publisher(store, model, llama(1), files={"config.json": '{"model_type": "gemma"}'}) as publisher:
        assert_refused(pair, publisher.publish().wait(), 'model_type="gemma"')
