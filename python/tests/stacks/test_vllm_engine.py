"""The workers' side, against vLLM's real loaders on two ranks. An update must equal a cold start."""

import contextlib
import functools
import re
import socket
from unittest import mock

import pytest
import torch
from conftest import listed
from known import known_bug
from safetensors.torch import load_file, save_file
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import apply_activation_checkpointing
from vllm.distributed.weight_transfer import ModuleSource

import reshard
from reshard.torch import Publisher
from reshard.vllm._sources import publishable
from reshard.vllm.trainer import ReshardTrainerInitInfo, TrainerEngine

from . import rank
from .frozen import without
from .models import (
    bert,
    ernie,
    exaone,
    falcon_h1,
    gemma,
    gemma4,
    glm,
    gpt_oss,
    llama,
    mixtral,
    mixture,
    nudge,
    phi,
    qwen3_vl_moe,
)
from .pair import Pair

pytestmark = pytest.mark.xdist_group("vllm-engine")


@pytest.fixture(scope="module")
def pair(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pair")
    # vLLM makes the groups that experts need only if its first model has some.
    mixture(0).save_pretrained(folder)
    pair = Pair()
    try:
        pair.run(rank.join, folder, folder / "meeting")
        yield pair
    finally:
        pair.stop()


@pytest.fixture
def publish(store, model, tmp_path):
    """Saves a model in a new folder, publishes the same tensors, and returns the version and the folder."""

    def publish(trainer, store=store):
        folder = tmp_path / str(len(list(tmp_path.iterdir())))
        trainer.save_pretrained(folder)
        with Publisher(store, model, load_file(folder / "model.safetensors")) as publisher:
            return publisher.publish().wait(), folder

    return publish


@pytest.fixture
def start(tmp_path):
    llama(0).save_pretrained(tmp_path / "start")
    return tmp_path / "start"


WAYS = {
    "planned": ({}, {"planned"}, (0.5, 0.6)),
    "awkward": ({"loader": rank.awkwardly}, {"planned", "whole"}, (0.5, 0.6)),
    "repacked": ({"repacks": True}, {"planned"}, (0.5, 0.6)),
    "moved": ({"repacks": "elsewhere"}, {"planned"}, (0.5, 0.6)),
    "refused": ({"loader": rank.combining, "repacks": True}, {"sliced", "whole"}, (0.5, 0.6)),
    "layerwise": ({"mode": "layerwise"}, {"sliced"}, (0.5, 0.6)),
    "little room": ({"loader": rank.awkwardly, "room": False}, {"planned", "streamed"}, (0.5, 0.6)),
    "no room": ({"mode": "layerwise", "loader": rank.computing, "room": False}, {"streamed"}, (1.0, 1.3)),
}


@pytest.mark.parametrize(("options", "ways", "share"), WAYS.values(), ids=WAYS)
def test_an_update_equals_a_cold_start(pair, store, model, publish, start, options, ways, share):
    pair.run(rank.boot, start, {"model": model}, **options)
    for seed in (1, 2):
        before, old = pair.run(rank.received), pair.run(rank.weights)
        trainer = llama(seed)
        trainer.save_pretrained(start.with_name(f"seed-{seed}"))
        # As a module, it has the tied head under a name of its own.
        with Publisher(store, model, trainer) as publisher:
            pair.run(rank.update, publisher.publish().wait())
        new = pair.run(rank.weights)
        assert new == pair.run(rank.weights_of, start.with_name(f"seed-{seed}"))
        assert sum(new[0][name] == it for name, it in old[0].items()) == (
            options.get("loader") is rank.combining
        )
        for earlier, later in zip(before, pair.run(rank.received), strict=True):
            # The first version can't come as a delta.
            assert (seed == 1) * share[0] <= (later - earlier) / store.info(model).nbytes <= share[1]
    assert pair.run(rank.ways) == [ways, ways]


@pytest.mark.parametrize(("way", "free_bytes"), [("repacked", 1 << 40), ("planned", 0), ("awkward", 1 << 40)])
def test_planned_buffers_are_patched_on_a_device_with_room(pair, store, model, start, way, free_bytes):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    pair.run(rank.pretend_to_be_a_gpu, free_bytes)
    trainer = llama(1).bfloat16()
    with Publisher(store, model, trainer) as publisher:
        for _ in range(2):
            nudge(trainer)
            pair.run(rank.update, publisher.publish().wait())
    trainer.save_pretrained(start.with_name("end"))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, start.with_name("end"))
    assert pair.run(rank.has_patched_on_the_device) == [way == "repacked"] * 2


def test_an_update_outdates_what_layers_have_derived_from_their_weights(pair, model, publish, start):
    """Mamba's mixer keeps a cast of a weight, and vision towers resized ones, until its counter moves."""
    pair.run(rank.boot, start, {"model": model})
    pair.run(rank.update, publish(llama(1))[0])
    before, _ = pair.run(rank.version_counters)
    pair.run(rank.update, publish(llama(2))[0])
    assert all(old < new for old, new in zip(before, pair.run(rank.version_counters)[0], strict=True))


def test_a_mixture_of_experts_equals_a_cold_start(pair, model, publish):
    (_, first), (version, second) = publish(mixture(0)), publish(mixture(1))
    pair.run(rank.boot, first, {"model": model})
    assert pair.run(rank.weights) != pair.run(rank.weights_of, second)
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, second)
    assert pair.run(rank.ways) == [{"planned"}] * 2


@pytest.mark.parametrize("way", ["planned", "repacked", "refused", "layerwise"])
def test_a_step_comes_as_a_delta_before_it_is_asked_for(pair, store, model, start, way):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    trainer = llama(1).bfloat16()
    with Publisher(store, model, trainer) as publisher:
        pair.run(rank.update, publisher.publish().wait())
        for _ in range(3):
            before, old = pair.run(rank.received), pair.run(rank.weights)
            nudge(trainer)
            version = publisher.publish().wait()
            pair.run(rank.wait_until_staged, version)
            assert pair.run(rank.weights) == old
            pair.run(rank.update, version)
            for earlier, later in zip(before, pair.run(rank.received), strict=True):
                assert later - earlier < 0.1 * store.info(model).nbytes
    trainer.save_pretrained(start.with_name("last"))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, start.with_name("last"))


@pytest.mark.parametrize("way", ["repacked", "refused", "layerwise"])
def test_even_a_first_version_is_staged_with_the_model_untouched(
    pair, own_cluster, model, publish, start, way
):
    init = {"model": model, "url": own_cluster.url, "timeout": 5}
    pair.run(rank.boot, start, init, **WAYS[way][0])
    old = pair.run(rank.weights)
    with reshard.connect(own_cluster.url) as store:
        version, folder = publish(llama(1), store)
    pair.run(rank.initialise, {**init, "version": version})
    pair.run(rank.wait_until_staged, version)
    assert pair.run(rank.weights) == old
    # The update is only a copy, so it needs nothing of the cluster.
    with own_cluster.paused():
        pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@known_bug("vllm-streamed-load-waits-for-the-cluster", certain=True)
def test_a_streamed_version_is_loaded_without_the_cluster(pair, own_cluster, model, publish, start):
    init = {"model": model, "url": own_cluster.url}
    pair.run(rank.boot, start, init, **WAYS["no room"][0])
    with reshard.connect(own_cluster.url) as store:
        pair.run(rank.receive, publish(llama(1), store)[0])
    pair.run(rank.initialise, {**init, "timeout": 1})
    with own_cluster.paused():
        assert [it.exception() for it in pair.start(rank.finish)] == [None, None]


def errors(pair, *versions):
    return [type(future.exception()) for future in pair.start(rank.update, *versions)]


@pytest.mark.parametrize("way", ["repacked", "layerwise", "no room"])
def test_a_missing_version_leaves_every_rank_as_it_was(pair, store, model, publish, start, way):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    old = pair.run(rank.weights)
    assert errors(pair, 1) == [reshard.NotFound] * 2
    assert pair.run(rank.weights) == old
    for seed in (1, 2):
        version, folder = publish(llama(seed))
        assert errors(pair, version + 1) == [reshard.NotFound] * 2
        assert errors(pair, "latest") == [reshard.InvalidArgument] * 2
        assert errors(pair, version, version + 1) == [reshard.Unavailable, reshard.NotFound]
        assert pair.run(rank.weights) == old
        pair.run(rank.update, version)
        old = pair.run(rank.weights)
        assert old == pair.run(rank.weights_of, folder)


def test_ranks_that_are_given_different_versions_take_neither(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model})
    old = pair.run(rank.weights)
    assert errors(pair, publish(llama(1))[0], publish(llama(2))[0]) == [reshard.InvalidArgument] * 2
    assert pair.run(rank.weights) == old


@pytest.mark.parametrize(
    "changes", [{"num_hidden_layers": 3}, {"hidden_size": 128}, {"num_hidden_layers": 1}]
)
def test_another_models_version_leaves_every_rank_as_it_was(pair, model, publish, start, changes):
    pair.run(rank.boot, start, {"model": model}, repacks=True)
    pair.run(rank.update, publish(llama(1))[0])
    old = pair.run(rank.weights)
    assert type(None) not in errors(pair, publish(llama(2, **changes))[0])
    assert pair.run(rank.weights) == old
    version, folder = publish(llama(3))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_layerwise_update_with_other_layers_is_refused_before_it_writes(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, mode="layerwise")
    old = pair.run(rank.weights)
    for layers in (1, 3):
        assert errors(pair, publish(llama(1, num_hidden_layers=layers))[0]) == [reshard.InvalidArgument] * 2
        assert pair.run(rank.weights) == old
    version, folder = publish(llama(2))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_version_that_vllms_loaders_would_take_in_part_is_refused(pair, store, model, start, mode):
    publish = functools.partial(publish_source, store, model)

    def without(part: str) -> dict:
        return {name: it for name, it in llama(1).state_dict().items() if part not in name}

    pair.run(rank.boot, start, {"model": model}, mode=mode)
    old, untied = pair.run(rank.weights), llama(1, tie_word_embeddings=False)
    for source in (
        without("0.self_attn.k_proj"),
        without("up_proj"),
        llama(1, intermediate_size=1024),
        untied,
    ):
        assert errors(pair, publish(source)) == [reshard.InvalidArgument] * 2
        assert pair.run(rank.weights) == old

    # A head that is stored by itself is taken for as long as it equals the embedding.
    untied.lm_head.weight.data.copy_(untied.model.embed_tokens.weight)
    pair.run(rank.update, publish(untied))
    new = pair.run(rank.weights)
    untied.lm_head.weight.data[-1, -1] += 1
    pair.run(rank.wait_until_staged, version := publish(untied))
    assert errors(pair, version) == [reshard.Unavailable, reshard.InvalidArgument]
    assert pair.run(rank.weights) == new != old


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_frozen_layer_keeps_its_repacked_weights(pair, store, model, publish, start, mode):
    trainer = llama(1)
    trainer.model.layers[0] = llama(0).model.layers[0].requires_grad_(False)
    pair.run(rank.boot, start, {"model": model}, mode=mode, repacks=True)
    pair.run(rank.update, without(store, model, publish_source(store, model, trainer), ["model.layers.0"]))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, publish(trainer)[1])


def publish_source(store, model: str, source) -> int:
    with Publisher(store, model, source) as publisher:
        return publisher.publish().wait()


def test_a_head_is_compared_although_the_checkpoint_stores_it_too(pair, store, model, publish, start):
    tensors = load_file(start / "model.safetensors")
    tensors["lm_head.weight"] = tensors["model.embed_tokens.weight"].clone()
    save_file(tensors, start / "model.safetensors", {"format": "pt"})
    pair.run(rank.boot, start, {"model": model})
    old = pair.run(rank.weights)
    assert errors(pair, publish(llama(1, tie_word_embeddings=False))[0]) == [reshard.InvalidArgument] * 2
    assert pair.run(rank.weights) == old
    version, folder = publish(llama(2))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("way", ["planned", "layerwise", "no room"])
def test_a_head_that_vllm_has_left_untied_takes_a_tied_versions_embedding(pair, model, publish, start, way):
    # vLLM leaves them apart across pipeline stages, and also if they differ.
    tensors = load_file(start / "model.safetensors")
    tensors["lm_head.weight"] = -tensors["model.embed_tokens.weight"]
    save_file(tensors, start / "model.safetensors", {"format": "pt"})
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    version, folder = publish(llama(1))
    pair.run(rank.update, version)
    for found, tied in zip(pair.run(rank.weights), pair.run(rank.weights_of, folder), strict=True):
        assert found == {**tied, "lm_head.weight": tied["model.embed_tokens.weight"]}


def test_a_layerwise_update_that_vllm_would_lose_in_part_raises(pair, model, publish):
    (_, first), (version, _) = publish(gpt_oss(0)), publish(gpt_oss(1))
    pair.run(rank.boot, first, {"model": model}, mode="layerwise")
    for failure in (it.exception() for it in pair.start(rank.update, version)):
        assert isinstance(failure, reshard.InvalidArgument) and "VLLM_RELOAD_MODE=direct" in str(failure)


def test_a_layerwise_update_that_has_only_a_layers_bias_raises(pair, store, model, publish):
    pair.run(rank.boot, publish(phi(0))[1], {"model": model}, mode="layerwise")
    half = {name: it for name, it in phi(1).state_dict().items() if "1.mlp.fc2.weight" not in name}
    assert errors(pair, publish_source(store, model, half)) == [reshard.InvalidArgument] * 2


@pytest.mark.parametrize(("family", "lacks"), [(falcon_h1, "1.mamba.A_log"), (ernie, "correction_bias")])
def test_a_layerwise_update_needs_a_parameter_that_vllm_renames(pair, store, model, publish, family, lacks):
    (_, first), (whole, folder) = publish(family(0)), publish(family(1))
    pair.run(rank.boot, first, {"model": model}, mode="layerwise")
    tensors = load_file(folder / "model.safetensors")
    version = publish_source(store, model, {name: it for name, it in tensors.items() if lacks not in name})
    assert errors(pair, version) == [reshard.InvalidArgument] * 2
    pair.run(rank.update, whole)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_layerwise_update_of_experts_equals_a_cold_start(pair, model, publish):
    (_, first), (version, second) = publish(mixture(0)), publish(mixture(1))
    pair.run(rank.boot, first, {"model": model}, mode="layerwise")
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, second)


@pytest.mark.parametrize("lacks", ["bias", "weight_scale"])
def test_a_version_without_a_layers_bias_or_scale_is_refused(pair, store, model, start, lacks):
    llama(0, attention_bias=True).save_pretrained(start)
    pair.run(rank.boot, start, {"model": model}, mode="layerwise")
    if lacks == "weight_scale":
        # Not every CPU can serve a quantised model, and only the checkpoint's names are compared.
        save_file({"model.layers.0.mlp.down_proj.weight_scale": torch.ones(1)}, start / "scales.safetensors")
    old, tensors = pair.run(rank.weights), llama(1, attention_bias=True).state_dict()
    version = publish_source(store, model, {name: it for name, it in tensors.items() if lacks not in name})
    assert errors(pair, version) == [reshard.InvalidArgument] * 2
    assert pair.run(rank.weights) == old


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_heads_bias_is_left_alone_by_planning_and_loaded_by_each_update(pair, model, publish, mode):
    (_, first), *later = (publish(phi(seed)) for seed in range(3))
    pair.run(rank.boot, first, {"model": model}, mode=mode)
    old = pair.run(rank.weights)
    pair.run(rank.initialise, {"model": model, "version": later[0][0]})
    assert pair.run(rank.weights) == old
    for version, folder in later:
        pair.run(rank.update, version)
        assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_layerwise_update_gives_a_dummy_head_its_bias(pair, store, model, publish):
    (_, first), *later = (publish(phi(seed)) for seed in range(3))
    pair.run(rank.boot, first, {"model": model}, mode="layerwise", load_format="dummy")
    for version, folder in later:
        pair.run(rank.update, version)
        assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)
    without = {name: it for name, it in phi(3).state_dict().items() if name != "lm_head.bias"}
    assert errors(pair, publish_source(store, model, without)) == [reshard.InvalidArgument] * 2


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_dummy_head_needs_its_checkpoints_bias_from_the_start(pair, store, model, publish, mode):
    (_, first), (whole, _) = publish(phi(0)), publish(phi(1))
    pair.run(rank.boot, first, {"model": model}, mode=mode, load_format="dummy", model_impl="transformers")
    without = {name: it for name, it in phi(1).state_dict().items() if name != "lm_head.bias"}
    for failure in (it.exception() for it in pair.start(rank.update, publish_source(store, model, without))):
        assert isinstance(failure, reshard.InvalidArgument) and "lm_head.bias" in str(failure)
    pair.run(rank.update, whole)


def test_a_tied_head_needs_its_bias(pair, store, model, publish):
    pair.run(rank.boot, publish(phi(0, tie_word_embeddings=True))[1], {"model": model}, mode="layerwise")
    tensors = load_file(publish(phi(1, tie_word_embeddings=True))[1] / "model.safetensors")
    del tensors["lm_head.bias"]
    assert errors(pair, publish_source(store, model, tensors)) == [reshard.InvalidArgument] * 2


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_heads_bias_from_one_version_is_not_served_with_the_next(pair, store, model, publish, mode):
    options = {"tie_word_embeddings": False}
    first, trainer = publish(llama(0, **options))[1], llama(1, **options)
    pair.run(rank.boot, first, {"model": model}, mode=mode, model_impl="transformers")
    biased = {**trainer.state_dict(), "lm_head.bias": trainer.lm_head.weight.detach()[:, 0].clone()}
    for _ in range(2):
        pair.run(rank.update, publish_source(store, model, biased))
    assert errors(pair, publish(trainer)[0]) == [reshard.InvalidArgument] * 2


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_heads_bias_that_was_never_served_is_not_missed(pair, store, model, publish, mode):
    first, (version, folder) = (publish(llama(seed, tie_word_embeddings=False)) for seed in (0, 1))
    pair.run(rank.boot, folder, {"model": model}, mode=mode, model_impl="transformers")
    cold_start = pair.run(rank.weights)
    pair.run(rank.boot, first[1], {"model": model}, mode=mode, model_impl="transformers")
    other = llama(2, tie_word_embeddings=False, num_hidden_layers=1).state_dict()
    foreign = publish_source(store, model, {**other, "lm_head.bias": other["lm_head.weight"][:, 0].clone()})
    assert all(errors(pair, foreign))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == cold_start
    with pytest.raises(reshard.InvalidArgument) if mode == "layerwise" else contextlib.nullcontext():
        pair.run(rank.initialise, {"model": model, "version": foreign})
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == cold_start


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_tied_head_with_a_bias_equals_a_cold_start(pair, model, publish, mode):
    (_, first), *later = (publish(phi(seed, tie_word_embeddings=True)) for seed in range(3))
    pair.run(rank.boot, first, {"model": model}, mode=mode)
    for version, folder in later:
        pair.run(rank.update, version)
        assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_head_that_vllms_model_never_ties_takes_the_embedding(pair, model, publish, mode):
    (_, first), (version, _) = (publish(glm(seed, tie_word_embeddings=True)) for seed in (0, 1))
    pair.run(rank.boot, first, {"model": model}, mode=mode, load_format="dummy")
    old = pair.run(rank.weights)
    pair.run(rank.update, version)
    for before, after in zip(old, pair.run(rank.weights), strict=True):
        assert after["lm_head.weight"] == after["model.embed_tokens.weight"] != before["lm_head.weight"]


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
@pytest.mark.parametrize(("family", "lacks"), [(gemma4, "1.layer_scalar"), (glm, "e_score_correction_bias")])
def test_a_version_without_a_buffer_is_refused(pair, store, model, publish, family, lacks, mode):
    (_, first), (whole, folder) = publish(family(0)), publish(family(1))
    pair.run(rank.boot, first, {"model": model}, mode=mode, load_format="dummy")
    old, tensors = pair.run(rank.weights), load_file(folder / "model.safetensors")
    version = publish_source(store, model, {name: it for name, it in tensors.items() if lacks not in name})
    for failure in (it.exception() for it in pair.start(rank.update, version)):
        assert isinstance(failure, reshard.InvalidArgument) and lacks in str(failure)
    assert pair.run(rank.weights) == old
    pair.run(rank.update, whole)


def test_a_version_without_a_buffer_is_refused_under_other_names(pair, store, model, publish):
    (_, first), (_, folder) = (publish(glm(seed, first_k_dense_replace=0)) for seed in (0, 1))
    # The engine's checkpoint has the names of a multimodal model, and the version those of its text model.
    start = load_file(first / "model.safetensors")
    start = {name.replace("model.", "model.language_model.", 1): it for name, it in start.items()}
    save_file(start, first / "model.safetensors", {"format": "pt"})
    pair.run(rank.boot, first, {"model": model}, mode="layerwise", load_format="dummy")
    tensors = load_file(folder / "model.safetensors")
    del tensors["model.layers.1.mlp.gate.e_score_correction_bias"]
    for failure in [it.exception() for it in pair.start(rank.update, publish_source(store, model, tensors))]:
        assert isinstance(failure, reshard.InvalidArgument) and "e_score_correction_bias" in str(failure)
    pair.run(rank.update, publish(glm(2, first_k_dense_replace=0))[0])


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_version_needs_no_constant_that_only_older_checkpoints_store(pair, model, publish, mode):
    (_, first), *later = (publish(bert(seed)) for seed in range(3))
    file, positions = first / "model.safetensors", torch.arange(bert(0).config.max_position_embeddings)[None]
    save_file({**load_file(file), "embeddings.position_ids": positions}, file, {"format": "pt"})
    pair.run(rank.boot, first, {"model": model}, mode=mode)
    for version, folder in later:
        pair.run(rank.update, version)
        assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_module_source_gives_the_buffers_that_a_checkpoint_has():
    trainer = gemma4(0)
    assert publishable(ModuleSource(trainer), 0)().keys() == trainer.state_dict().keys() - {"lm_head.weight"}


def sent(model: str, source, **publisher) -> int:
    """The version that a trainer's engine publishes. The test makes the calls to the workers itself."""
    engine = TrainerEngine(ReshardTrainerInitInfo(model, rank=0, publisher=publisher), mock.Mock(), source)
    try:
        return engine.send_weights()
    finally:
        engine.shutdown()


@pytest.mark.parametrize("way", ["planned", "layerwise", "no room"])
def test_a_buffer_of_the_trainers_own_is_no_obstacle(pair, model, publish, start, way):
    trainer = llama(1)
    _, folder = publish(trainer)
    trainer.register_buffer("tokens_seen", torch.zeros(1))
    trainer.model.layers[1].mlp.up_proj.register_buffer("largest_input", torch.zeros(3))
    trainer.average = torch.nn.Module()
    trainer.average.register_buffer("weight", torch.zeros(2))
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    for source in (ModuleSource(trainer), trainer):
        assert [it.exception() for it in pair.start(rank.update, sent(model, source))] == [None, None]
        assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)
    trainer.gain = torch.nn.Parameter(torch.ones(1))
    assert type(None) not in errors(pair, sent(model, ModuleSource(trainer)))


@pytest.mark.parametrize(("dtype", "buffer"), [(torch.int8, "factors"), (torch.float32, "weight_scale")])
def test_a_buffer_that_decodes_a_weight_is_not_left_out(pair, model, start, dtype, buffer):
    trainer = llama(1).requires_grad_(False)
    layer = trainer.model.layers[1].mlp.down_proj
    layer.weight.data = (100 * layer.weight).to(dtype)
    layer.register_buffer(buffer, torch.tensor(0.01))
    pair.run(rank.boot, start, {"model": model})
    old = pair.run(rank.weights)
    assert type(None) not in errors(pair, sent(model, ModuleSource(trainer)))
    assert pair.run(rank.weights) == old


@pytest.mark.parametrize(("family", "source"), [(mixtral, ModuleSource), (exaone, lambda it: it)])
def test_a_model_is_sent_under_its_checkpoints_names(pair, model, publish, family, source):
    (_, first), (_, folder) = publish(family(0)), publish(family(1))
    pair.run(rank.boot, first, {"model": model}, mode="layerwise")
    pair.run(rank.update, sent(model, source(family(1))))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize(
    ("source", "wrap"), [(ModuleSource, None), (lambda it: it, None), (ModuleSource, torch.nn.DataParallel)]
)
def test_store_as_is_given_the_modules_names(store, model, source, wrap):
    trainer = wrap(mixtral(1).float()) if wrap else mixtral(1).float()
    exact = {name for name, _ in trainer.named_parameters() if ".mlp.gate." in name}
    chosen = {name: None if name in exact else torch.bfloat16 for name, _ in trainer.named_parameters()}
    tensors = store.info(model, sent(model, source(trainer), store_as=chosen.__getitem__)).tensors
    routers = {name for name in tensors if ".block_sparse_moe.gate." in name}
    assert len(routers) == len(exact) > 0
    assert {name for name, it in tensors.items() if it.dtype != "bf16"} == routers


def test_what_state_dict_returned_is_refused_as_the_source(store, model):
    with pytest.raises(reshard.InvalidArgument, match="pass the module itself"):
        TrainerEngine(ReshardTrainerInitInfo(model, rank=0), mock.Mock(), llama(1).state_dict())


def checkpointed(trainer: torch.nn.Module) -> torch.nn.Module:
    apply_activation_checkpointing(trainer, check_fn=lambda it: it in trainer.model.layers)
    return trainer


@pytest.mark.parametrize(
    ("family", "wrap"), [(mixtral, checkpointed), (llama, lambda it: torch.nn.DataParallel(checkpointed(it)))]
)
def test_a_module_source_with_activation_checkpointing_is_sent_without_its_wrappers(
    pair, model, publish, family, wrap
):
    (_, first), (_, folder) = publish(family(0)), publish(family(1))
    trainer, asked = wrap(family(1)), set()
    pair.run(rank.boot, first, {"model": model}, mode="layerwise")
    pair.run(rank.update, sent(model, ModuleSource(trainer), store_as=asked.add))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)
    assert asked == dict(trainer.named_parameters()).keys()


def test_store_as_is_given_the_checkpoints_names_if_the_caller_asks_for_those(store, model):
    def store_as(name):
        return torch.float16 if ".block_sparse_moe.gate." in name else None

    info = store.info(model, sent(model, ModuleSource(mixtral(1)), store_as=store_as, names="checkpoint"))
    assert info.tensors["model.layers.0.block_sparse_moe.gate.weight"].dtype == "f16"


@pytest.mark.parametrize("source", [ModuleSource, lambda it: it])
def test_a_config_that_cannot_be_saved_is_no_obstacle(store, model, source):
    trainer = mixtral(1)
    trainer.config.device, trainer.generation_config = torch.device("cpu"), None
    info = store.info(model, sent(model, source(trainer)))
    assert "model.layers.0.block_sparse_moe.gate.weight" in info.tensors


@pytest.mark.parametrize("source", [ModuleSource, lambda it: it])
def test_a_buffer_that_becomes_a_parameter_between_two_sends_loses_its_mark(store, model, source):
    trainer = llama(1)
    trainer.register_buffer("gain", torch.ones(4))
    engine = TrainerEngine(ReshardTrainerInitInfo(model, rank=0), mock.Mock(), source(trainer))
    try:
        before = store.info(model, engine.send_weights()).meta
        trainer.gain = torch.nn.Parameter(trainer.gain)
        after = store.info(model, engine.send_weights()).meta
    finally:
        engine.shutdown()
    assert (before, after) == ({"reshard.buffers": ["gain"]}, None)


#: The tiny model has no processor for images.
TEXT_ONLY = {"language_model_only": True}


def transposed(tensors: dict, *endings: str) -> dict:
    return {name: it.mT.contiguous() if name.endswith(endings) else it for name, it in tensors.items()}


def as_released(trainer: torch.nn.Module, folder):
    """Saves a Qwen3-VL-MoE as its makers' files have it, which is the only way that vLLM starts from."""
    trainer.save_pretrained(folder)
    tensors = transposed(load_file(folder / "model.safetensors"), "experts.gate_up_proj", "experts.down_proj")
    save_file(tensors, folder / "model.safetensors", {"format": "pt"})
    return tensors


# With 128 inner units `gate_up_proj` is square, and with 256 `down_proj` is.
@pytest.mark.parametrize(
    ("inner", "way"),
    [(64, "planned"), (128, "planned"), (256, "planned"), (128, "layerwise"), (256, "no room")],
)
def test_the_experts_of_qwen3_vl_are_loaded_either_way_round(pair, store, model, tmp_path, inner, way):
    as_released(qwen3_vl_moe(0, inner), tmp_path / "0")
    pair.run(rank.boot, tmp_path / "0", {"model": model}, **WAYS[way][0], **TEXT_ONLY)
    for seed in (1, 2, 3):
        trainer, folder = qwen3_vl_moe(seed, inner), tmp_path / str(seed)
        released = as_released(trainer, folder)
        version = sent(model, released) if seed == 2 else sent(model, trainer, names="checkpoint")
        pair.run(rank.update, version)
        assert pair.run(rank.weights) == pair.run(rank.weights_of, folder, **TEXT_ONLY)


@pytest.mark.parametrize("inner", [64, 128, 256])
def test_experts_of_qwen3_vl_that_fit_neither_way_are_refused(pair, store, model, tmp_path, inner):
    as_released(qwen3_vl_moe(0, inner), tmp_path)
    (tmp_path / "model.safetensors").unlink()
    pair.run(rank.boot, tmp_path, {"model": model}, load_format="dummy", **TEXT_ONLY)
    old, tensors = pair.run(rank.weights), qwen3_vl_moe(1, inner).state_dict()
    mixed = transposed(tensors, "0.mlp.experts.gate_up_proj", "0.mlp.experts.down_proj")
    for misfit in (mixed, as_released(qwen3_vl_moe(1, inner // 2), tmp_path / "narrow")):
        assert errors(pair, sent(model, misfit)) == [reshard.InvalidArgument] * 2
        assert pair.run(rank.weights) == old
    as_released(qwen3_vl_moe(1, inner), tmp_path / "cold")
    pair.run(rank.update, sent(model, dict(tensors)))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, tmp_path / "cold", **TEXT_ONLY)


def test_each_version_says_for_itself_which_tensors_are_buffers(pair, model, publish, start):
    trainer = llama(1)
    _, folder = publish(trainer)
    trainer.model.layers[0].mlp.register_buffer("gain", torch.ones(4))
    pair.run(rank.boot, start, {"model": model})
    assert type(None) not in errors(pair, sent(model, dict(trainer.state_dict())))
    pair.run(rank.update, sent(model, ModuleSource(trainer)))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)
    trainer = llama(2)
    trainer.model.layers[0].mlp.gain = torch.nn.Parameter(torch.ones(4))
    assert type(None) not in errors(pair, sent(model, ModuleSource(trainer)))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("has_files", [True, False])
def test_a_layerwise_update_whose_router_bias_the_loader_passes_over_raises(
    pair, store, model, publish, has_files
):
    _, first = publish(exaone(0))
    if not has_files:
        (first / "model.safetensors").unlink()
    pair.run(rank.boot, first, {"model": model}, mode="layerwise", load_format="dummy")
    for failure in [
        it.exception() for it in pair.start(rank.update, publish_source(store, model, exaone(1)))
    ]:
        assert isinstance(failure, reshard.InvalidArgument) and "e_score_correction_bias" in str(failure)
    pair.run(rank.update, publish(exaone(2))[0])


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_buffer_that_only_the_loader_knows_is_loaded(pair, model, publish, start, mode):
    trainer = llama(1)
    _, folder = publish(trainer)
    trainer.register_buffer("last_gain", trainer.model.norm.weight.detach())
    del trainer.model.norm.weight
    pair.run(rank.boot, start, {"model": model}, mode=mode, loader=rank.renaming)
    pair.run(rank.update, sent(model, ModuleSource(trainer)))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_replicas_with_one_host_name_and_process_id_are_listed_apart(pair, model, start):
    names = set()
    for _ in range(2):
        pair.run(rank.boot, start, {"model": model})
        names.update(pair.run(rank.listed_name))
    assert len(names) == 2


def test_the_first_version_after_a_dummy_start_must_be_whole_too(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, load_format="dummy")
    assert errors(pair, publish(llama(1, num_hidden_layers=1))[0]) == [reshard.InvalidArgument] * 2
    version, folder = publish(llama(2))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_quantised_engine_needs_every_layers_weights_too(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, load_format="dummy")
    pair.run(rank.call_it_quantised)
    assert errors(pair, publish(llama(1, num_hidden_layers=1))[0]) == [reshard.InvalidArgument] * 2
    pair.run(rank.update, publish(llama(2))[0])


def test_an_update_whose_engine_was_given_to_another_model_does_not_finish(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model})
    pair.run(rank.receive, publish(llama(1))[0])
    pair.run(rank.initialise, {"model": f"{model}-other"})
    assert [type(it.exception()) for it in pair.start(rank.finish)] == [reshard.Conflict] * 2


def test_an_update_after_one_that_failed_in_a_fused_layer_is_whole(pair, store, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, mode="layerwise", loader=rank.stumbling)
    pair.run(rank.update, publish(llama(2))[0])
    version, folder = publish(llama(1))
    pair.run(rank.stumble, 0, 1)
    assert errors(pair, version) == [OSError] * 2
    listed(store, model, {pair.run(rank.listed_name)[0]: None})
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_first_load_that_fails_on_one_rank_is_taken_back_on_all(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, loader=rank.stumbling_unplanned)
    old, (version, _) = pair.run(rank.weights), publish(llama(1))
    pair.run(rank.receive, version)
    pair.run(rank.stumble, 1)
    assert [type(it.exception()) for it in pair.start(rank.finish)] == [reshard.Unavailable, OSError]
    assert pair.run(rank.weights) == old


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_tied_head_that_vllms_model_lacks_is_left_out(pair, store, model, tmp_path, mode):
    for seed in (0, 1):
        (trainer := gemma(seed)).save_pretrained(tmp_path / str(seed))
    pair.run(rank.boot, tmp_path / "0", {"model": model}, mode=mode)
    with Publisher(store, model, trainer) as publisher:
        pair.run(rank.update, publisher.publish().wait())
    assert pair.run(rank.weights) == pair.run(rank.weights_of, tmp_path / "1")


def test_an_older_version_than_the_staged_one_is_loaded(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model})
    versions = [publish(llama(seed)) for seed in (1, 2, 3)]
    for index in (0, 1, 0, 2, 2, 1):
        pair.run(rank.update, versions[index][0])
        assert pair.run(rank.weights) == pair.run(rank.weights_of, versions[index][1])
        if index == 0:
            pair.run(rank.wait_until_staged, versions[-1][0])


def test_an_outage_fails_an_update_whole_and_staging_goes_on_after_it(
    pair, own_cluster, model, publish, start
):
    init = {"model": model, "url": own_cluster.url, "timeout": 3}
    pair.run(rank.boot, start, init, repacks=True)
    old = pair.run(rank.weights)
    with reshard.connect(own_cluster.url) as store:
        version, _ = publish(llama(1), store)
        with own_cluster.paused():
            assert set(errors(pair, version)) <= {reshard.Timeout, reshard.Unavailable}
        assert pair.run(rank.weights) == old
        pair.run(rank.initialise, {**init, "timeout": None})
        pair.run(rank.update, version)
        own_cluster.kill(0)
        version, folder = publish(llama(2), store)
        pair.run(rank.wait_until_staged, version)
        pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("way", ["planned", "layerwise", "no room"])
def test_a_replica_is_one_reader_with_the_version_that_its_model_holds(
    pair, store, model, publish, start, way
):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    name = pair.run(rank.listed_name)[0]
    assert re.fullmatch(rf"{socket.gethostname()}:{pair.run(rank.process_id)[0]}:\w{{8}}", name)
    listed(store, model, {name: None})
    first, _ = publish(llama(1))
    pair.run(rank.update, first)
    second, _ = publish(llama(2))
    pair.run(rank.receive, second)
    store.wait_applied(model, first, count=1)
    listed(store, model, {name: first})
    pair.run(rank.finish)
    listed(store, model, {name: second})

    assert errors(pair, second + 1) == [reshard.NotFound] * 2
    pair.run(rank.initialise, {"model": model})
    store.wait_applied(model, second, count=1)
    assert type(None) not in errors(pair, publish(llama(3, num_hidden_layers=3))[0])
    listed(store, model, {name: second})

    pair.run(rank.initialise, {"model": f"{model}-other"})
    listed(store, model, {})
    listed(store, f"{model}-other", {pair.run(rank.listed_name)[0]: None})
