"""A strict fetch takes the checkpoints that transformers loads without a report."""

import pytest
import torch
import transformers
from safetensors.torch import save_file

from reshard import InvalidArgument
from reshard.torch import KeyMismatch, Publisher, Subscriber

from .families import SIZES, TOKENS, build, randomised, saved
from .traits import publish


def gpt2(seed: int):
    torch.manual_seed(seed)
    config = transformers.GPT2Config(vocab_size=52, n_embd=16, n_layer=1, n_head=2, n_positions=8)
    return randomised(transformers.GPT2LMHeadModel(config))


def qwen3_next(seed: int):
    torch.manual_seed(seed)
    config = transformers.Qwen3NextConfig(
        **SIZES,
        layer_types=["full_attention"] * 2,
        num_experts=2,
        num_experts_per_tok=1,
        moe_intermediate_size=8,
    )
    return randomised(transformers.Qwen3NextForCausalLM(config))


def with_spare(name: str):
    return lambda tensors: tensors | {name: torch.ones(2)}


def without_prefix(tensors: dict) -> dict:
    return {name.removeprefix("transformer."): it for name, it in tensors.items()}


CHECKPOINTS = {
    "a draft head": (qwen3_next, with_spare("mtp.fc.weight")),
    "an old buffer": (
        lambda it: build("llama", it),
        with_spare("model.layers.0.self_attn.rotary_emb.inv_freq"),
    ),
    "no prefix, and a mask": (gpt2, lambda it: with_spare("h.0.attn.bias")(without_prefix(it))),
    "a prefix": (lambda it: gpt2(it).transformer, lambda it: {f"transformer.{k}": v for k, v in it.items()}),
}


@pytest.mark.parametrize("kind", CHECKPOINTS)
def test_what_transformers_loads_is_fetched(store, model, tmp_path, kind):
    make, change = CHECKPOINTS[kind]
    tensors = {name: it.clone() for name, it in change(saved(make(1), tmp_path)).items()}
    save_file(tensors, tmp_path / "model.safetensors", {"format": "pt"})
    loaded, report = type(worker := make(2)).from_pretrained(tmp_path, output_loading_info=True)
    assert not report["unexpected_keys"] and not report["missing_keys"]
    with Subscriber(store, model, worker, names="checkpoint") as subscriber:
        subscriber.fetch(publish(store, model, tensors))
        assert torch.equal(worker(TOKENS, use_cache=False)[0], loaded(TOKENS, use_cache=False)[0])
        with pytest.raises(KeyMismatch) as caught:
            subscriber.fetch(publish(store, model, with_spare("spare.weight")(tensors)))
    assert caught.value.unexpected_keys == ["spare.weight"]


def test_a_version_may_lack_only_what_the_class_says_it_may(store, model, tmp_path):
    tensors, worker = saved(build("llama", 1), tmp_path), build("llama", 2)
    publish(store, model, {name: it for name, it in tensors.items() if name != "model.norm.weight"})
    with pytest.raises(KeyMismatch):
        Subscriber(store, model, worker, names="checkpoint").fetch()
    worker._keys_to_ignore_on_load_missing = [r"\.norm\."]
    Subscriber(store, model, worker, names="checkpoint").fetch()
    assert torch.equal(worker.lm_head.weight, tensors["lm_head.weight"])


@pytest.mark.parametrize("names", ["module", "checkpoint"])
@pytest.mark.parametrize("handle", [Publisher, Subscriber])
def test_a_model_that_device_map_has_offloaded_is_told_why_it_is_refused(
    store, model, tmp_path, handle, names
):
    build("llama", 1).save_pretrained(tmp_path)
    places = {"model": "cpu", "lm_head": "disk"}
    offloaded = transformers.AutoModelForCausalLM.from_pretrained(
        tmp_path, device_map=places, offload_folder=tmp_path / "offloaded"
    )
    with pytest.raises(InvalidArgument, match=r"'lm_head.weight'.*device_map"):
        handle(store, model, offloaded, names=names)
