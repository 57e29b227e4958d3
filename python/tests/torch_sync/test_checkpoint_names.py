"""`names="checkpoint"`, against the files that `save_pretrained` writes."""

import json

import pytest
import torch
import torch.distributed as dist
import transformers
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import apply_activation_checkpointing
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.distributed.tensor.debug import CommDebugMode
from torch.nn.parallel import DistributedDataParallel
from transformers.core_model_loading import ConversionOps, WeightConverter, WeightRenaming
from transformers.distributed import DistributedConfig

import reshard
from reshard.torch import KeyMismatch, Publisher, Subscriber

from . import simulated_device
from .families import FAMILIES, assert_same, build, logits, saved, stored, under_fsdp, wholes
from .ranks import mesh, same_bits
from .traits import publish

#: Arguments of transformers' own DistributedConfig, for eight ranks.
PLANS = {
    "tp": {"tp_size": 2, "dp_replicate_size": 4},
    "fsdp over tp": {"tp_size": 2, "fsdp_size": 4},
    "ep": {"tp_size": 2, "fsdp_size": 4, "ep_size": 2},
}


def sharded(family: str, how: str, seed: int, folder):
    if how in PLANS:
        config = DistributedConfig(**PLANS[how])
        return transformers.AutoModelForCausalLM.from_pretrained(
            folder / str(seed), distributed_config=config
        )
    model = build(family, seed)
    return model if how == "plain" else under_fsdp(model, mesh((8,) if how == "fsdp" else (2, 4)))


def sync(store, model: str, family: str, training: str, serving: str, folder) -> None:
    trainer, worker = sharded(family, training, 1, folder), sharded(family, serving, 2, folder)
    with (
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        Subscriber(store, model, worker, names="checkpoint") as subscriber,
    ):
        with CommDebugMode() as collectives:
            subscriber.fetch(publisher.publish(step=0).wait())
        assert collectives.get_total_counts() == 0
        assert_same(wholes(worker), build(family, 1).state_dict())
        with torch.no_grad():
            for parameter in trainer.parameters():
                parameter.mul_(torch.tensor(2.0))
        subscriber.fetch(publisher.publish(step=1).wait())
        assert_same(wholes(worker), wholes(trainer))


@pytest.mark.parametrize(
    ("family", "training", "serving"),
    [
        *((family, *ways) for family in FAMILIES for ways in [("fsdp", "tp"), ("fsdp over tp", "hsdp")]),
        ("mixtral", "tp", "plain"),
        ("qwen3_moe", "ep", "fsdp over tp"),
    ],
)
def test_sharded_models_meet_under_their_checkpoints_names(
    ranks, store, model, tmp_path, family, training, serving
):
    expected, _ = (saved(build(family, seed), tmp_path / str(seed)) for seed in (1, 2))
    ranks.run(sync, model, family, training, serving, tmp_path)
    assert_same(dict(reshard.torch.iter_weights(store, model, 1)), expected)


def publish_under_fsdp(store, model: str, family: str) -> None:
    publish(store, model, under_fsdp(build(family, 1)), names="checkpoint")


@pytest.mark.parametrize("family", ["mixtral", "qwen3_moe"])
def test_a_worker_computes_the_logits_of_an_fsdp_trainer(ranks, store, model, family):
    ranks.run(publish_under_fsdp, model, family)
    worker = build(family, 2)
    Subscriber(store, model, worker, names="checkpoint").fetch()
    assert same_bits(logits(worker), logits(build(family, 1)))


def with_a_load_hook(model):
    model.register_load_state_dict_post_hook(lambda *_: None)
    return model


def with_checkpointing(model):
    apply_activation_checkpointing(
        model, check_fn=lambda it: type(it).__name__.endswith(("Layer", "Experts"))
    )
    return model


@pytest.mark.parametrize("wrap", [torch.compile, with_checkpointing, with_a_load_hook, lambda it: lambda: it])
def test_wrappers_and_hooks_change_no_name(store, model, tmp_path, wrap):
    trainer, worker = build("mixtral", 1), build("mixtral", 2)
    expected, state = saved(trainer, tmp_path), wholes(trainer)
    publish(store, model, wrap(trainer), names="checkpoint")
    assert_same(stored(store, model), expected)
    Subscriber(store, model, wrap(worker), names="checkpoint").fetch()
    assert_same(wholes(worker), state)


@pytest.mark.parametrize("device", ["simulated", pytest.param("cuda", marks=pytest.mark.gpu)])
def test_a_fused_tensor_on_an_accelerator_has_one_host_buffer(store, model, monkeypatch, device):
    trainer, worker = build("qwen3_moe", 1), build("qwen3_moe", 2)
    expected = wholes(trainer)
    if device == "simulated":
        simulated_device.install(monkeypatch)
    for module in (*trainer.modules(), *worker.modules()):
        for name, it in module._parameters.items():
            if it is not None:
                module._parameters[name] = (
                    it.cuda() if device == "cuda" else simulated_device.to_device(it.detach())
                )
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        assert len(publisher._binding._mirrors.buffers) == len(expected)
        Subscriber(store, model, worker, names="checkpoint").fetch(publisher.publish().wait())
    assert_same({key: it.cpu() for key, it in worker.state_dict().items()}, expected)


def test_tensors_that_are_replaced_between_steps_are_followed(store, model):
    trainer, worker = build("mixtral", 1), build("mixtral", 2)
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        subscriber = Subscriber(store, model, worker, names="checkpoint")
        for _ in range(3):
            subscriber.fetch(publisher.publish().wait())
            assert_same(wholes(worker), wholes(trainer))
            trainer._apply(lambda it: it + 1)
            worker._apply(lambda it: it.t().contiguous().t() if it.ndim == 2 else it.clone())


@pytest.mark.parametrize("has_embedding", [True, False])
def test_a_head_with_memory_of_its_own_gets_the_embedding_that_it_is_tied_to(store, model, has_embedding):
    trainer, worker = build("tied llama", 1), build("tied llama", 2)
    worker.lm_head.weight = torch.nn.Parameter(worker.lm_head.weight.clone())
    if not has_embedding:
        worker.model.embed_tokens = None
    publish(store, model, trainer, names="checkpoint")
    Subscriber(store, model, worker, names="checkpoint").fetch()
    assert_same(wholes(worker), {key: wholes(trainer)[key] for key in worker.state_dict()})


def sync_older_wrappers(store, model: str) -> None:
    worker = FullyShardedDataParallel(build("mixtral", 2), device_id=torch.device("cpu"))
    version = publish(store, model, DistributedDataParallel(build("mixtral", 1)), names="checkpoint")
    Subscriber(store, model, worker, names="checkpoint").fetch(version)
    publish(store, model, worker, names="checkpoint")


def test_ddp_and_fsdp1(ranks, store, model, tmp_path):
    ranks.run(sync_older_wrappers, model)
    assert store.latest(model) == 2
    assert_same(stored(store, model), saved(build("mixtral", 1), tmp_path))


@pytest.mark.parametrize("strict", [True, False])
def test_a_version_with_only_some_experts_is_refused(store, model, tmp_path, strict):
    state, worker = saved(build("mixtral", 1), tmp_path), build("mixtral", 2)
    del state[lost := "model.layers.1.block_sparse_moe.experts.4.w3.weight"]
    publish(store, model, state)
    with pytest.raises(KeyMismatch, match="only some of the tensors") as caught:
        Subscriber(store, model, worker, names="checkpoint", strict=strict).fetch()
    assert caught.value.missing_keys == [lost]
    assert_same(wholes(worker), wholes(build("mixtral", 2)))


def test_the_config_says_what_was_stored_and_is_no_tensor(store, model):
    trainer = build("tied llama", 1)
    publish(
        store, model, trainer, names="checkpoint", store_as=torch.bfloat16, files={"a/b.txt": "é", "c": b""}
    )
    with store.hold(model) as held:
        files = held.files()
    assert (files["a/b.txt"], files["c"]) == ("é".encode(), b"") and "generation_config.json" in files
    config = json.loads(files["config.json"])
    assert (config["dtype"], config["architectures"]) == ("bfloat16", ["LlamaForCausalLM"])
    assert config["tie_word_embeddings"] and trainer.config.architectures is None
    assert held.meta is None and len(held.info.tensors) == len(list(held.info.tensors))
    assert set(held.info.tensors) == set(trainer.state_dict()) - {"lm_head.weight"}


class Doubles(ConversionOps):
    reverse_op = property(lambda self: self)

    def convert(self, input_dict, target_patterns, **_):
        return {target_patterns[0]: next(iter(input_dict.values()))[0] * 2}


class Halves(ConversionOps):
    reverse_op = property(lambda self: self)

    def convert(self, input_dict, target_patterns, **_):
        return {target_patterns[0]: next(iter(input_dict.values()))[0].chunk(2)[0]}


def converting(operation):
    model = build("llama", 1)
    model._weight_conversions = [WeightConverter("old_norm.weight", "model.norm.weight", [operation])]
    return model


def colliding():
    """Two tensors get one name, as the experts of a gpt-oss do that was dequantised by transformers 5.18."""
    model = build("llama", 1)
    model._weight_conversions = [WeightRenaming("layers.0.input_layernorm", "layers.1.input_layernorm")]
    return model


@pytest.mark.parametrize("side", [Publisher, Subscriber])
@pytest.mark.parametrize(
    ("make", "names", "message"),
    [
        (lambda: torch.nn.Linear(2, 2), "checkpoint", "transformers or PEFT, not a Linear"),
        (lambda: dict(build("llama", 1).state_dict()), "checkpoint", "needs the model itself"),
        (
            lambda: converting(Doubles()),
            "checkpoint",
            "not just its tensors rearranged, since it applies aten.mul",
        ),
        (lambda: converting(Halves()), "checkpoint", "leaves a part of a tensor out"),
        (colliding, "checkpoint", r"leaves 'model.layers.[01].input_layernorm.weight' out"),
        (lambda: build("llama", 1), "hf", 'names must be "module" or "checkpoint"'),
    ],
)
def test_what_has_no_checkpoint_names_is_refused(store, model, side, make, names, message):
    with pytest.raises(reshard.InvalidArgument, match=message):
        side(store, model, make(), names=names)


def fetch_only_own_experts(store, model: str) -> int:
    with reshard.connect(store._native.secret_url(), node=False) as direct:
        worker = under_fsdp(build("qwen3_moe", 2, moe_intermediate_size=512, num_experts=8))
        Subscriber(direct, model, worker, names="checkpoint", group=dist.group.WORLD).fetch()
        return direct.traffic().received


def test_a_rank_pulls_only_its_own_experts(ranks, store, model):
    publish(store, model, build("qwen3_moe", 1, moe_intermediate_size=512, num_experts=8), names="checkpoint")
    assert max(ranks.run(fetch_only_own_experts, model)) < store.info(model).nbytes / 4
