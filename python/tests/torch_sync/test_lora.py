"""PEFT models: merged against `merge_and_unload`, and as adapters against `save_pretrained`."""

import copy
import json

import peft
import pytest
import torch
import torch.distributed as dist
import transformers
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import reshard
from reshard.torch import Publisher, Subscriber, iter_weights

from .families import assert_same, build, logits, randomised, saved, stored, under_fsdp, wholes
from .ranks import mesh
from .traits import publish

ATTENTION = ["q_proj", "k_proj", "o_proj"]
KINDS = {
    "plain": ("llama", {"target_modules": "all-linear", "use_rslora": True}),
    "dora": ("llama", {"target_modules": ATTENTION, "use_dora": True}),
    "dora on the embedding": ("llama", {"target_modules": ["embed_tokens"], "use_dora": True}),
    "bias": ("llama", {"target_modules": ATTENTION, "lora_bias": True}),
    "embedding and head": ("llama", {"target_modules": ["embed_tokens"], "modules_to_save": ["lm_head"]}),
    "experts": (
        "mixtral",
        {"target_modules": ["v_proj"], "target_parameters": ["gate_up_proj", "down_proj"]},
    ),
}
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning:peft")


def adapted(kind: str, seed: int = 1, dtype: torch.dtype = torch.float32):
    family, settings = KINDS[kind]
    base = build(family, seed, attention_bias=True).to(dtype)
    return randomised(peft.get_peft_model(base, peft.LoraConfig(r=3, lora_alpha=5, **settings)))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("kind", KINDS)
def test_the_merged_model_is_published_and_the_live_one_left_alone(store, model, tmp_path, kind, dtype):
    trainer = adapted(kind, 1, dtype)
    with Publisher(store, model, trainer, names="checkpoint", merge_lora=True) as publisher:
        for seed in (1, 2):
            trainer.load_state_dict(before := wholes(adapted(kind, seed, dtype)))
            publisher.publish().wait()
            assert_same(stored(store, model), saved(adapted(kind, seed, dtype).merge_and_unload(), tmp_path))
            assert_same(wholes(trainer), before)
            assert torch.equal(logits(trainer), logits(adapted(kind, seed, dtype)))


def test_a_layer_whose_tensors_the_state_dict_lacks_is_refused(store, model):
    trainer = peft.get_peft_model(
        build("llama", 1), peft.LoraConfig(target_modules=ATTENTION, lora_bias=True)
    )
    with pytest.raises(reshard.InvalidArgument, match=r"state dict has no .*base_layer.bias"):
        Publisher(store, model, trainer, names="checkpoint", merge_lora=True)


def test_a_switch_of_adapter_is_refused_by_a_publisher_and_followed_by_a_subscriber(store, model):
    trainer, worker = adapted("dora", 1), adapted("dora", 1)
    with (
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        Subscriber(store, model, worker, names="checkpoint") as subscriber,
    ):
        for it in (trainer, worker):
            it.add_adapter("second", copy.deepcopy(it.peft_config["default"]))
        subscriber.fetch(publisher.publish().wait())
        expected = logits(trainer)
        for it in (trainer, worker):
            it.set_adapter("second")
        with pytest.raises(reshard.InvalidArgument, match=r"active adapters were \['default'\]"):
            publisher.publish()
        assert not torch.equal(logits(worker), expected)
        subscriber.fetch()
        assert torch.equal(logits(worker), expected)


def publish_merged(store, model: str, kind: str, how: str) -> None:
    trainer = adapted(kind)
    if how == "tp":
        plan = {"q_proj.base_layer": ColwiseParallel(), "o_proj.base_layer": RowwiseParallel()}
        for layer in trainer.base_model.model.model.layers:
            parallelize_module(layer.self_attn, mesh((2, 4))["b"], plan)
    under_fsdp(trainer, mesh((2, 4))["a"] if how == "tp" else None)
    publish(store, model, trainer, names="checkpoint", merge_lora=True)
    assert_same(wholes(trainer), wholes(adapted(kind)))


@pytest.mark.parametrize(
    ("kind", "how"), [*((kind, "fsdp") for kind in KINDS), ("plain", "tp"), ("bias", "tp")]
)
def test_each_rank_merges_its_own_shard(ranks, store, model, tmp_path, kind, how):
    ranks.run(publish_merged, model, kind, how)
    # A smaller matrix product may sum in another order.
    expected = saved(adapted(kind).merge_and_unload(), tmp_path)
    torch.testing.assert_close(stored(store, model), expected, rtol=0, atol=1e-6)


@pytest.mark.gpu
def test_a_sharded_lora_is_merged_over_nccl(store, model, tmp_path):
    expected = saved(adapted("plain").cuda().merge_and_unload(), tmp_path)
    dist.init_process_group("nccl", f"file://{tmp_path}/world", rank=0, world_size=1)
    try:
        trainer = under_fsdp(adapted("plain").cuda(), init_device_mesh("cuda", (1,)))
        publish(store, model, trainer, names="checkpoint", merge_lora=True)
    finally:
        dist.destroy_process_group()
    assert_same(stored(store, model), expected)


def test_a_lora_on_one_of_two_tied_tensors_unties_them(store, model):
    trainer = randomised(
        peft.get_peft_model(build("tied llama", 1), peft.LoraConfig(target_modules=["lm_head"]))
    )
    publish(store, model, trainer, names="checkpoint", merge_lora=True)
    with store.hold(model) as held:
        worker = transformers.LlamaForCausalLM(
            transformers.LlamaConfig(**json.loads(held.files()["config.json"]))
        )
    Subscriber(store, model, worker, names="checkpoint").fetch()
    torch.testing.assert_close(logits(worker), logits(trainer))


def test_the_adapters_that_are_in_use_are_merged_once(store, model):
    trainer, worker = adapted("plain"), build("llama", 2, attention_bias=True)
    trainer.add_adapter("other", peft.LoraConfig(target_modules=ATTENTION))
    randomised(trainer)
    changes = [
        lambda: trainer.set_adapter("other"),
        lambda: trainer.base_model.set_adapter(["default", "other"]),
        trainer.base_model.disable_adapter_layers,
        trainer.base_model.enable_adapter_layers,
        trainer.merge_adapter,
    ]
    with Publisher(store, model, trainer, merge_lora=True) as publisher:
        for change in changes:
            change()
            Subscriber(store, model, worker).fetch(publisher.publish().wait())
            torch.testing.assert_close(logits(worker), logits(trainer), rtol=0, atol=1e-3)


@pytest.mark.parametrize("kind", ["plain", "dora", "dora on the embedding", "bias", "experts"])
def test_an_adapter_that_was_merged_and_then_disabled_is_not_published(store, model, tmp_path, kind):
    trainer = adapted(kind)
    trainer.merge_adapter()
    trainer.base_model.disable_adapter_layers()
    before = wholes(copy.deepcopy(trainer))
    publish(store, model, trainer, names="checkpoint", merge_lora=True)
    assert_same(wholes(trainer), before)
    # PEFT takes the adapter out of the weights in the next forward pass.
    logits(trainer)
    assert_same(stored(store, model), saved(trainer.unload(), tmp_path))


SHARING = {
    "embedding": {"target_modules": ["embed_tokens"]},
    "head": {"target_modules": ["lm_head"]},
    "both": {"target_modules": ["embed_tokens", "lm_head"]},
    "dora": {"target_modules": ["embed_tokens"], "use_dora": True},
    "replicated": {"target_modules": ATTENTION, "layer_replication": [[0, 1], [0, 1]]},
}


def sharing(kind: str):
    return randomised(peft.get_peft_model(build("tied llama", 1), peft.LoraConfig(r=3, **SHARING[kind])))


def publish_disabled(store, model: str, kind: str, is_sharded: bool) -> None:
    trainer = sharing(kind)
    trainer.merge_adapter()
    if is_sharded:
        fully_shard(trainer, mesh=mesh((8,)))
    with Publisher(store, model, trainer, merge_lora=True) as publisher:
        publisher.publish(step=1).wait()
        before = wholes(trainer)
        trainer.base_model.disable_adapter_layers()
        publisher.publish(step=2).wait()
        trainer.base_model.enable_adapter_layers()
        publisher.publish(step=3).wait()
    assert_same(wholes(trainer), before)


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("kind", SHARING)
def test_a_disabled_adapter_is_taken_out_of_all_that_share_its_weight(ranks, store, model, kind, is_sharded):
    if is_sharded:
        ranks.run(publish_disabled, model, kind, True)
    else:
        publish_disabled(store, model, kind, False)
    merged, disabled, again = (dict(iter_weights(store, model, it)) for it in (1, 2, 3))
    torch.testing.assert_close(disabled, sharing(kind).unload().state_dict(), rtol=0, atol=1e-4)
    assert_same(again, merged)


def test_a_merged_layer_is_published_without_the_adapters_that_it_ignores(store, model):
    trainer, worker = adapted("plain"), build("llama", 2, attention_bias=True)
    trainer.add_adapter("other", peft.LoraConfig(target_modules=ATTENTION))
    randomised(trainer).base_model.set_adapter(["default", "other"])
    trainer.merge_adapter(["other"])
    Subscriber(store, model, worker).fetch(publish(store, model, trainer, merge_lora=True))
    torch.testing.assert_close(logits(worker), logits(trainer), rtol=0, atol=1e-3)


def test_the_loras_of_a_mixed_model_are_merged_and_its_other_adapters_refused(store, model):
    config = peft.LoraConfig(target_modules=ATTENTION, modules_to_save=["lm_head"])
    trainer, worker = peft.get_peft_model(build("llama", 1), config, mixed=True), build("llama", 2)
    trainer.add_adapter("other", peft.LoraConfig(target_modules=["q_proj", "v_proj"]))
    randomised(trainer).set_adapter(["default", "other"])
    version = publish(store, model, trainer, names="checkpoint", merge_lora=True)
    Subscriber(store, model, worker, names="checkpoint").fetch(version)
    torch.testing.assert_close(logits(worker), logits(trainer), rtol=0, atol=1e-3)
    trainer.add_adapter("third", peft.LoHaConfig(target_modules=["q_proj"]))
    with pytest.raises(reshard.InvalidArgument, match="merges only LoRA"):
        Publisher(store, model, trainer, merge_lora=True)


def sync_adapter(store, model: str, kind: str) -> None:
    trainer, worker = under_fsdp(adapted(kind)), adapted(kind)
    with torch.no_grad():
        for parameter in worker.parameters():
            parameter.mul_(0 if parameter.requires_grad else 1)
    version = publish(store, model, trainer, names="checkpoint")
    sharded = under_fsdp(worker, mesh((2, 4)))
    Subscriber(store, model, sharded, names="checkpoint", group=torch.distributed.group.WORLD).fetch(version)
    assert_same(wholes(worker), wholes(trainer))


@pytest.mark.parametrize("kind", KINDS)
def test_without_merging_the_checkpoint_is_the_adapter(ranks, store, model, tmp_path, kind):
    ranks.run(sync_adapter, model, kind)
    assert_same(stored(store, model), saved(adapted(kind), tmp_path))


@pytest.mark.parametrize(
    ("config", "message"),
    [
        (None, "this one has none"),
        (peft.IA3Config(), "merges only LoRA"),
        (peft.LoraConfig(target_modules=ATTENTION, trainable_token_indices=[1, 2]), "TrainableTokensWrapper"),
        (peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2), "merges only LoRA"),
    ],
)
def test_what_is_no_lora_is_refused(store, model, config, message):
    trainer = build("llama", 1) if config is None else peft.get_peft_model(build("llama", 1), config)
    with pytest.raises(reshard.InvalidArgument, match=message):
        Publisher(store, model, trainer, names="checkpoint", merge_lora=True)


def with_a_weight_that_is(kind: str):
    config = peft.LoraConfig(r=2, target_modules=["0"], init_lora_weights=False)
    trainer = peft.get_peft_model(torch.nn.Sequential(torch.nn.Linear(4, 4, bias=False)), config)
    if kind == "flat":
        return FullyShardedDataParallel(trainer.requires_grad_(), device_id=torch.device("cpu"))
    base = trainer.base_model.model[0].base_layer
    base.register_buffer("weight", base._parameters.pop("weight").data)
    return trainer


def test_a_weight_that_is_a_buffer_is_merged_in_a_copy(store, model):
    trainer, identity = with_a_weight_that_is("a buffer"), torch.eye(4)
    before = trainer(identity)
    with Publisher(store, model, trainer, merge_lora=True) as publisher:
        for _ in range(2):
            publisher.publish().wait()
            assert torch.equal(trainer(identity), before)
            torch.testing.assert_close(stored(store, model)["0.weight"], before.t())


def merge_into_a_flat_parameter(store, model: str) -> None:
    with pytest.raises(reshard.InvalidArgument, match="use_orig_params=True"):
        Publisher(store, model, with_a_weight_that_is("flat"), merge_lora=True)


def test_a_weight_in_fsdp1s_flat_parameter_is_refused(ranks, model):
    ranks.run(merge_into_a_flat_parameter, model)


def test_a_lora_that_the_head_shares_transposed_is_fetched_and_compared(store, model):
    config = {"r": 3, "target_modules": ["embed_tokens"], "ensure_weight_tying": True}
    trainer, worker = (
        randomised(
            peft.get_peft_model(build("llama", it, tie_word_embeddings=True), peft.LoraConfig(**config))
        )
        for it in (1, 2)
    )
    with Subscriber(store, model, worker) as subscriber:
        subscriber.fetch(publish(store, model, trainer))
        assert_same(wholes(worker), wholes(trainer))
        apart = {name: it + ("lm_head.lora_B" in name) for name, it in wholes(trainer).items()}
        with pytest.raises(reshard.InvalidArgument, match="tied in the target, but differ"):
            subscriber.fetch(publish(store, model, apart))
    assert_same(wholes(worker), wholes(trainer))
