"""An adapter's base model must be the trainer's, whichever Publisher has seen it change."""

import json
import subprocess
from copy import deepcopy

import every_family
import peft
import pytest
import torch
import transformers
from conftest import COMMAND
from known import known_bug
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

from reshard import InvalidArgument
from reshard.torch import Publisher, Subscriber

from .families import build


def normed():
    torch.manual_seed(0)
    layers = torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 300)
    return peft.get_peft_model(torch.nn.Sequential(*layers), peft.LoraConfig(target_modules=["0"])).eval()


def move_norm(model):
    model.train()(torch.randn(3, 4))
    return model.eval()


def decay_weight(model):
    model.get_base_model()[2].weight.data *= 0.98
    return model


def publish(store, model, trainer, **options):
    return Publisher(store, model, trainer, names="checkpoint", **options).publish(step=1).wait()


def fetch(store, model, worker, **options):
    with Subscriber(store, model, worker, names="checkpoint", **options) as subscriber:
        return subscriber.fetch()


@pytest.mark.parametrize("change", [move_norm, decay_weight])
def test_a_worker_refuses_a_base_that_changed_before_the_publisher_was_made(store, model, change):
    publish(store, model, trainer := change(normed()))
    with pytest.raises(InvalidArgument, match="another base model"):
        fetch(store, model, worker := normed())
    assert fetch(store, model, normed(), strict=False) == 1
    worker.load_state_dict(trainer.state_dict())
    assert fetch(store, model, worker) == 1


@known_bug("new-publisher-forgets-that-the-base-changed", certain=True)
def test_an_export_computes_as_a_trainer_whose_base_had_changed(store, model, tmp_path):
    publish(store, model, trainer := move_norm(normed()))
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    loaded = peft.PeftModel.from_pretrained(normed().unload(), tmp_path)
    torch.testing.assert_close(loaded(inputs := torch.ones(1, 4)), trainer(inputs))


def test_a_new_publisher_refuses_what_the_last_did_unless_it_relaunches(store, model):
    publisher = Publisher(store, model, trainer := normed(), names="checkpoint")
    move_norm(trainer)
    for attempt in (publisher.publish, lambda: publish(store, model, trainer)):
        with pytest.raises(InvalidArgument, match="running_mean' has changed"):
            attempt()
    assert publish(store, model, trainer, relaunch=True) == 1


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_a_workers_base_may_be_rounded_or_merged_into(store, model, dtype):
    publish(store, model, normed())
    assert fetch(store, model, normed().to(dtype), cast=True) == 1
    trainer, worker = (on_every_matrix(build("llama", 1)).to(dtype) for _ in range(2))
    for it in (trainer, worker) * 50:
        for parameter in it.parameters():
            parameter.data += torch.randn_like(parameter) * 1e-3 * parameter.requires_grad
        it.merge_adapter()
        it.unmerge_adapter()
    assert publish(store, model, trainer) == fetch(store, model, worker)
    trainer.merge_adapter()
    assert publish(store, model, trainer) == fetch(store, model, worker)


def on_every_matrix(base, alpha=1):
    config = peft.LoraConfig(target_modules="all-linear", init_lora_weights=False, lora_alpha=alpha)
    return peft.get_peft_model(base, config).eval()


STILL_FETCHED = known_bug("adapter-of-another-base-is-still-fetched", certain=True)


@pytest.mark.parametrize(
    ("alpha", "dtype"),
    [
        *((it, torch.float32) for it in (8, 1, 0.2)),
        (8, torch.bfloat16),
        pytest.param(0.2, torch.bfloat16, marks=STILL_FETCHED),
    ],
)
def test_a_worker_refuses_a_base_that_has_an_earlier_adapter_merged_in(store, model, alpha, dtype):
    base = on_every_matrix(build("llama", 1), alpha).merge_and_unload()
    publish(store, model, on_every_matrix(base).to(dtype))
    with pytest.raises(InvalidArgument, match="another base model"):
        fetch(store, model, on_every_matrix(build("llama", 1)).to(dtype))


def test_so_it_does_if_that_had_one_layer_and_the_next_is_merged_too(store, model):
    config = peft.LoraConfig(target_modules=["q_proj"], layers_to_transform=[1], init_lora_weights=False)
    base = peft.get_peft_model(build("llama", 1, num_hidden_layers=4), config).merge_and_unload()
    worker = on_every_matrix(deepcopy(base))
    (trainer := on_every_matrix(base, 1)).merge_adapter()
    assert publish(store, model, trainer) == fetch(store, model, worker)
    with pytest.raises(InvalidArgument, match=r"another base model.*1\.self_attn\.q_proj"):
        fetch(store, model, on_every_matrix(build("llama", 1, num_hidden_layers=4)))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "options",
    [
        {"use_dora": True},
        {"use_rslora": True, "rank_pattern": {"v_proj": 3}},
        {"target_modules": ["embed_tokens", "lm_head", "q_proj"]},
        {"target_modules": ["q_proj"], "layer_replication": [(0, 2), (1, 2)]},
    ],
)
def test_no_merged_adapter_is_taken_for_another_base(store, model, options):
    config = peft.LoraConfig(**{"target_modules": "all-linear", "init_lora_weights": False} | options)
    trainer, worker = (peft.get_peft_model(build("tied llama", 1), deepcopy(config)) for _ in range(2))
    publisher = Publisher(store, model, trainer, names="checkpoint")
    trainer.merge_adapter()
    if "lm_head" not in config.target_modules:
        assert publisher.publish().wait() == fetch(store, model, worker)
    else:
        # PEFT saves those base weights with the adapter.
        publisher.publish().wait()
    assert base_named(store, model) != "<changed in training>"


def base_named(store, model):
    with store.hold(model) as held:
        return json.loads(held.files()["adapter_config.json"])["base_model_name_or_path"]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_new_publisher_compares_the_base_with_the_checkpoint_that_it_names(store, model, tmp_path, dtype):
    build("llama", 1).save_pretrained(tmp_path, max_shard_size="10KB")

    def loaded():
        return transformers.AutoModelForCausalLM.from_pretrained(tmp_path, dtype=dtype)

    normed_anew = loaded()
    normed_anew.model.norm.weight.data += 1
    for trainer, name in [
        (on_every_matrix(loaded()), str(tmp_path)),
        (peft.get_peft_model(loaded(), peft.LoraConfig(init_lora_weights="pissa")), str(tmp_path)),
        (on_every_matrix(on_every_matrix(loaded(), 8).merge_and_unload()), "<changed in training>"),
        (on_every_matrix(normed_anew), "<changed in training>"),
    ]:
        publish(store, model, trainer)
        assert base_named(store, model) == name


def test_replicated_layers_are_not_taken_for_a_changed_checkpoint(store, model, tmp_path):
    build("llama", 1, num_hidden_layers=4).save_pretrained(tmp_path)
    config = peft.LoraConfig(target_modules=["q_proj"], layer_replication=[(0, 3), (1, 4)])
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    publish(store, model, peft.get_peft_model(base, config))
    assert base_named(store, model) == str(tmp_path)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("family", ["llava", "qwen2_vl"])
def test_a_checkpoint_is_compared_though_it_has_other_names_than_the_modules(store, model, tmp_path, family):
    (saved := every_family.tiny(family)).save_pretrained(tmp_path)
    for factor, name in [(1, str(tmp_path)), (2, "<changed in training>")]:
        base = type(saved).from_pretrained(tmp_path)
        base.model.language_model.norm.weight.data *= factor
        publish(store, model, peft.get_peft_model(base, peft.LoraConfig(target_modules=["q_proj"])))
        assert base_named(store, model) == name


@known_bug("changed-base-is-missed-if-loading-moves-the-prefix", certain=True)
def test_a_checkpoint_is_compared_though_loading_drops_its_prefix(store, model, tmp_path):
    build("llama", 1).save_pretrained(tmp_path)
    (base := transformers.AutoModel.from_pretrained(tmp_path)).norm.weight.data *= 2
    publish(store, model, peft.get_peft_model(base, peft.LoraConfig(target_modules=["q_proj"])))
    assert base_named(store, model) == "<changed in training>"


def test_a_worker_that_loads_another_base_between_two_fetches_is_refused(store, model):
    publisher = Publisher(store, model, normed(), names="checkpoint")
    subscriber = Subscriber(store, model, worker := normed(), names="checkpoint")
    subscriber.fetch(publisher.publish().wait())
    decay_weight(worker)
    with pytest.raises(InvalidArgument, match="another base model"):
        subscriber.fetch(publisher.publish().wait())
    worker.load_state_dict(normed().state_dict())
    assert subscriber.fetch() == 2


def _fold(store, model, sharded=lambda it: it):
    trainer = sharded(on_every_matrix(build("llama", 1), 8))
    publisher = Publisher(store, model, trainer, names="checkpoint")
    new = sharded(on_every_matrix(on_every_matrix(build("llama", 1), 8).merge_and_unload(), 8))
    subscriber = Subscriber(store, model, on_every_matrix(build("llama", 1), 8), names="checkpoint")
    assert subscriber.fetch(publisher.publish(step=1).wait()) == 1
    trainer.load_state_dict(new.state_dict())
    assert publisher.publish(step=2).wait() == fetch(store, model, new)
    with pytest.raises(InvalidArgument, match="another base model"):
        subscriber.fetch(2)


def test_a_publisher_describes_the_base_into_which_its_adapter_was_folded(store, model):
    _fold(store, model)


def _fold_shards(store, model):
    _fold(store, model, fully_shard)


def test_so_does_a_sharded_one(ranks, model):
    ranks.run(_fold_shards, model)


@pytest.mark.filterwarnings("ignore:Could not find a config")
def test_an_adapter_names_its_base_only_while_it_has_that_one(store, model):
    trainer = on_every_matrix(build("llama", 1), 8).bfloat16()
    trainer.peft_config["default"].base_model_name_or_path = "."
    publisher, first = Publisher(store, model, trainer, names="checkpoint"), deepcopy(trainer.state_dict())
    folded = on_every_matrix(on_every_matrix(build("llama", 1), 8).merge_and_unload(), 8).state_dict()
    for change, name in [
        (trainer.merge_adapter, "."),
        (trainer.unmerge_adapter, "."),
        (lambda: trainer.load_state_dict(folded), "<changed in training>"),
        (trainer.merge_adapter, "<changed in training>"),
        (lambda: setattr(trainer.config, "label", 1), "<changed in training>"),
        (trainer.unmerge_adapter, "<changed in training>"),
        (lambda: trainer.load_state_dict(first), "."),
    ]:
        change()
        with store.hold(model, publisher.publish().wait()) as held:
            assert json.loads(held.files()["adapter_config.json"])["base_model_name_or_path"] == name


def base_named_after_a_fold(
    store, model, *, opens_merged=False, publishes_merged=False, share=1.0, dtype=None
):
    trainer = on_every_matrix(build("llama", 1), 8).to(dtype)
    trainer.peft_config["default"].base_model_name_or_path = "."
    if opens_merged:
        trainer.merge_adapter()
    publisher = Publisher(store, model, trainer, names="checkpoint")
    if opens_merged:
        trainer.unmerge_adapter()
    publisher.publish().wait()
    for layer in (it for it in trainer.modules() if isinstance(it, peft.tuners.lora.Linear)):
        layer.base_layer.weight.data *= 1 + share
    if publishes_merged:
        trainer.merge_adapter()
    publisher.publish().wait()
    return base_named(store, model)


@pytest.mark.filterwarnings("ignore:Could not find a config")
def test_a_publisher_that_was_made_with_the_adapter_merged_notes_a_later_fold(store, model):
    assert base_named_after_a_fold(store, model, opens_merged=True) == "<changed in training>"


@pytest.mark.filterwarnings("ignore:Could not find a config")
@pytest.mark.parametrize(
    "fold",
    [
        {"publishes_merged": True},
        {"publishes_merged": True, "dtype": torch.bfloat16},
        {"share": 0.005},
        {"publishes_merged": True, "share": 0.005},
        pytest.param(
            {"share": 0.005, "dtype": torch.bfloat16}, marks=known_bug("fold-is-missed", certain=True)
        ),
    ],
)
def test_a_fold_is_noted_though_it_is_hidden_or_small(store, model, fold):
    assert base_named_after_a_fold(store, model, **fold) == "<changed in training>"


def test_a_merged_adapter_hides_the_adapted_weights_only_until_a_publish_sees_them(store, model):
    (trainer := on_every_matrix(build("llama", 1), 8)).merge_adapter()
    publisher = Publisher(store, model, trainer, names="checkpoint")
    other = on_every_matrix(on_every_matrix(build("llama", 1), 8).merge_and_unload(), 8)
    for change in (trainer.unmerge_adapter, trainer.merge_adapter):
        change()
        assert publisher.publish().wait() == fetch(store, model, on_every_matrix(build("llama", 1), 8))
        with pytest.raises(InvalidArgument, match="another base model"):
            fetch(store, model, other)


def _compare_shards(store, model):
    publish(store, model, fully_shard(decay_weight(normed())))
    for sharded in (fully_shard, lambda it: it):
        assert fetch(store, model, sharded(decay_weight(normed()))) == 1
        with pytest.raises(InvalidArgument, match=r"2\.weight"):
            fetch(store, model, sharded(normed()), group=torch.distributed.group.WORLD, name="all")


def test_bases_are_compared_however_they_are_sharded(ranks, model):
    ranks.run(_compare_shards, model)


def _train_tied_tokens_under_fsdp1(store, model):
    config = peft.LoraConfig(r=2, trainable_token_indices=[3, 5])
    trainer = peft.get_peft_model(build("llama", 1, tie_word_embeddings=True), config)
    sharded = FullyShardedDataParallel(trainer, device_id=torch.device("cpu"), use_orig_params=True)
    publisher = Publisher(store, model, sharded, names="checkpoint")
    for it in sharded.parameters():
        it.data += it.requires_grad
    assert publisher.publish(step=1).wait() == 1


def test_an_adapters_tied_tensor_is_not_taken_for_the_bases_under_fsdp1(ranks, model):
    ranks.run(_train_tied_tokens_under_fsdp1, model)
