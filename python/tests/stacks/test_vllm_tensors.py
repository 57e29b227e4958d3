"""Heads, biases, buffers and experts: which of them a version must have, on vLLM's real loaders."""

import contextlib
from unittest import mock

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import apply_activation_checkpointing
from vllm.distributed.weight_transfer import ModuleSource

import reshard
from reshard.vllm._sources import publishable
from reshard.vllm.trainer import ReshardTrainerInitInfo, TrainerEngine

from . import rank
from .models import (
    bert,
    ernie,
    exaone,
    falcon_h1,
    gemma4,
    glm,
    gpt_oss,
    llama,
    mixtral,
    mixture,
    phi,
    qwen3_vl_moe,
)
from .test_vllm_engine import WAYS, errors, pair, publish, publish_source, start

__all__ = ["pair", "publish", "start"]

pytestmark = pytest.mark.xdist_group("vllm-tensors")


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
