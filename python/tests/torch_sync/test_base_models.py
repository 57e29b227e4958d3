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
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.distributed.tensor import Shard
from transformers import AutoModelForCausalLM

import reshard
from reshard import InvalidArgument
from reshard._torch.peft.digests import digest_of, joined
from reshard.torch import Publisher, Subscriber

from .families import build
from .simulated_device import to_device

pytestmark = pytest.mark.filterwarnings("ignore")

CHANGED = "<changed in training>"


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


def test_a_loader_that_is_handed_a_base_uses_it_as_with_pefts_own_files(store, model, tmp_path):
    publish(store, model, trainer := move_norm(normed()))
    subprocess.run([*COMMAND, "export", model, tmp_path / "export"], check=True)
    trainer.save_pretrained(tmp_path / "saved")

    def output(base, folder):
        return peft.PeftModel.from_pretrained(base.unload(), tmp_path / folder)(torch.ones(1, 4)).tolist()

    expected = trainer(torch.ones(1, 4)).tolist()
    assert output(normed(), "export") == output(normed(), "saved") != expected
    assert output(deepcopy(trainer), "export") == expected


def test_a_new_publisher_refuses_what_the_last_did_unless_it_relaunches(store, model):
    publisher = Publisher(store, model, trainer := normed(), names="checkpoint")
    move_norm(trainer)
    for attempt in (publisher.publish, lambda: publish(store, model, trainer)):
        with pytest.raises(InvalidArgument, match="running_mean' has changed"):
            attempt()
    assert publish(store, model, trainer, relaunch=True) == 1


def flip(tensor, at=-1):
    """The lowest bit of one element."""
    tensor.data.view(-1)[at:].view(torch.uint8)[0] ^= 1


def on_every_matrix(base, alpha=1):
    config = peft.LoraConfig(target_modules="all-linear", init_lora_weights=False, lora_alpha=alpha)
    return peft.get_peft_model(base, config).eval()


def base_named(store, model):
    with store.hold(model) as held:
        return json.loads(held.files()["adapter_config.json"])["base_model_name_or_path"]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_one_flipped_bit_in_any_tensor_is_another_base(store, model, tmp_path, dtype):
    build("llama", 1).to(dtype).save_pretrained(tmp_path, max_shard_size="10KB")
    trainer, worker = (on_every_matrix(AutoModelForCausalLM.from_pretrained(tmp_path)) for _ in range(2))
    subscriber = Subscriber(store, model, worker, names="checkpoint")
    for name, tensor in trainer.named_parameters():
        if "lora_" not in name:
            flip(tensor)
            publish(store, model, trainer)
            assert base_named(store, model) == CHANGED
            with pytest.raises(InvalidArgument, match=rf"another base model.*{name.split('.')[2]}"):
                subscriber.fetch()
            flip(tensor)
    assert publish(store, model, trainer) == subscriber.fetch()
    assert base_named(store, model) == str(tmp_path)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_either_base_may_be_the_others_cast(store, model, dtype):
    for ours, theirs in [(torch.float32, dtype), (dtype, torch.float32)]:
        version = publish(store, model, normed().to(ours))
        assert fetch(store, model, normed().to(theirs), cast=True) == version
        with pytest.raises(InvalidArgument, match="another base model"):
            fetch(store, model, decay_weight(normed()).to(theirs), cast=True)


def test_an_adapter_that_names_no_base_needs_the_callers_word(store, model, tmp_path):
    normed().save_pretrained(tmp_path)
    subprocess.run([*COMMAND, "import", model, tmp_path], check=True)
    with pytest.raises(InvalidArgument, match="doesn't name its base"):
        fetch(store, model, normed())
    assert fetch(store, model, normed(), strict=False) == 1


def test_a_trainer_that_merges_for_generating_needs_to_be_trusted(store, model):
    trainer, worker = (on_every_matrix(build("llama", 1)).bfloat16() for _ in range(2))
    strict, trusting = (
        Publisher(store, f"{model}{it}", trainer, names="checkpoint", trust_base=it) for it in (False, True)
    )
    trainer.merge_adapter()
    with pytest.raises(InvalidArgument, match="unmerge_adapter"):
        strict.publish()
    assert trusting.publish().wait() == fetch(store, f"{model}True", worker)
    trainer.unmerge_adapter()
    assert trusting.publish().wait() == fetch(store, f"{model}True", worker)
    publish(store, model, trainer)
    with pytest.raises(InvalidArgument, match="another base model"):
        fetch(store, model, worker)


def test_a_base_whose_files_are_not_on_the_host_keeps_its_name_only_if_trusted(store, model, tmp_path):
    (trainer := normed()).peft_config["default"].base_model_name_or_path = str(tmp_path)
    for is_trusted, name in [(False, CHANGED), (True, str(tmp_path))]:
        publish(store, model, trainer, trust_base=is_trusted)
        assert base_named(store, model) == name


@pytest.mark.parametrize(
    ("family", "loader", "options"),
    [
        ("llava", None, {}),
        ("mixtral", None, {}),
        ("gpt2", None, {"target_modules": ["c_attn"]}),
        ("llama", transformers.AutoModel, {}),
        ("llama", transformers.AutoModelForSequenceClassification, {"task_type": "SEQ_CLS"}),
        ("llama", None, {"layer_replication": [(0, 2), (1, 2)]}),
        ("llama", None, {"trainable_token_indices": [3], "use_dora": True}),
    ],
)
def test_a_checkpoint_is_compared_however_loading_renames_it(store, model, tmp_path, family, loader, options):
    (saved := every_family.tiny(family)).save_pretrained(tmp_path)
    config = peft.LoraConfig(**{"target_modules": ["q_proj"]} | options)
    for name in [str(tmp_path), CHANGED]:
        base = (loader or type(saved)).from_pretrained(tmp_path)
        if name == CHANGED:
            flip([it for key, it in base.named_parameters() if ".1." in key and it.ndim > 1][-1])
        publish(store, model, peft.get_peft_model(base, deepcopy(config)))
        assert base_named(store, model) == name


def test_two_layers_that_have_changed_places_are_another_base(store, model, tmp_path):
    build("llama", 1).save_pretrained(tmp_path)
    layers = (base := transformers.AutoModel.from_pretrained(tmp_path)).layers
    layers[0], layers[1] = layers[1], layers[0]
    publish(store, model, on_every_matrix(base))
    assert base_named(store, model) == CHANGED


def test_a_worker_that_loads_another_base_between_two_fetches_is_refused(store, model):
    publisher = Publisher(store, model, normed(), names="checkpoint")
    subscriber = Subscriber(store, model, worker := normed(), names="checkpoint")
    subscriber.fetch(publisher.publish().wait())
    decay_weight(worker)
    with pytest.raises(InvalidArgument, match="another base model"):
        subscriber.fetch(publisher.publish().wait())
    worker.load_state_dict(normed().state_dict())
    assert subscriber.fetch() == 2


def test_a_publisher_names_the_base_into_which_its_adapter_was_folded(store, model, tmp_path):
    build("llama", 1).bfloat16().save_pretrained(tmp_path)
    trainer, old = (on_every_matrix(AutoModelForCausalLM.from_pretrained(tmp_path)) for _ in range(2))
    new = on_every_matrix(
        on_every_matrix(AutoModelForCausalLM.from_pretrained(tmp_path), 0.2).merge_and_unload()
    )
    publisher = Publisher(store, model, trainer, names="checkpoint")
    for same, other, name in [(old, new, str(tmp_path)), (new, old, CHANGED), (old, new, str(tmp_path))]:
        trainer.load_state_dict(same.state_dict())
        assert publisher.publish().wait() == fetch(store, model, same)
        assert base_named(store, model) == name
        with pytest.raises(InvalidArgument, match="another base model"):
            fetch(store, model, other)


def _by_columns(module):
    mesh = init_device_mesh("cpu", (torch.distributed.get_world_size(),))
    return fully_shard(module, mesh=mesh, shard_placement_fn=lambda it: Shard(it.ndim - 1))


def _fsdp1(module):
    return FullyShardedDataParallel(module, device_id=torch.device("cpu"), use_orig_params=True)


def _compare_shards(store, model):
    def made(is_flipped):
        base = build("llama", 1)
        if is_flipped:
            flip(base.model.layers[1].mlp.up_proj.weight)
        return on_every_matrix(base)

    together = {"group": torch.distributed.group.WORLD, "name": "all"}
    for step, of_trainer in enumerate([fully_shard, lambda it: it], 1):
        Publisher(store, model, of_trainer(made(True)), names="checkpoint").publish(step=step).wait()
        for of_worker in (fully_shard, _by_columns, _fsdp1, lambda it: it):
            assert fetch(store, model, of_worker(made(True)), **together) == step
            with pytest.raises(InvalidArgument, match=r"another base model.*1\.mlp\.up_proj"):
                fetch(store, model, of_worker(made(False)), **together)
    with pytest.raises(InvalidArgument, match="give a `group`"):
        fetch(store, model, fully_shard(made(True)))
    with pytest.raises(InvalidArgument, match="ranks have different values"):
        fetch(store, model, made(torch.distributed.get_rank() == 0), **together)


def test_bases_are_compared_however_they_are_sharded(ranks, model):
    ranks.run(_compare_shards, model)


def _change_the_last_shard(store, model):
    trainer = fully_shard(on_every_matrix(build("llama", 1)))
    is_last = torch.distributed.get_rank() == torch.distributed.get_world_size() - 1
    publisher = Publisher(store, model, trainer, names="checkpoint")
    publisher.publish(step=1).wait()
    if is_last:
        flip(trainer.get_base_model().model.layers[0].mlp.up_proj.base_layer.weight.to_local())
    with pytest.raises(reshard.Error, match="new Publisher on every rank" if is_last else None):
        publisher.publish(step=2).wait()
    assert publish(store, model, trainer, relaunch=True) == 2
    with pytest.raises(InvalidArgument, match="another base model"):
        fetch(store, model, on_every_matrix(build("llama", 1)))


def test_ranks_name_a_changed_base_only_with_a_new_publisher(ranks, model):
    ranks.run(_change_the_last_shard, model)


@pytest.mark.parametrize(
    "dtype", [torch.bool, torch.bfloat16, torch.float32, torch.int64, torch.float8_e4m3fn]
)
@pytest.mark.parametrize("shape", [(), (5,), (3, 4, 70), (2100, 2100)])
def test_a_digest_adds_up_over_boxes_on_the_host_and_on_a_device(dtype, shape):
    whole, origin = (torch.randn(shape) * 9).to(dtype), (0,) * len(shape)
    digest = digest_of(whole, origin, shape)
    assert digest_of(to_device(whole), origin, shape) == digest
    for axis, length in enumerate(shape):
        places = [tuple(start * (it == axis) for it in range(len(shape))) for start in (0, 1)]
        boxes = zip(places, whole.split([1, length - 1], axis), strict=True)
        assert joined({("", at, it.shape): digest_of(it, at, shape)} for at, it in boxes) == {"": digest}


def _train_tied_tokens_under_fsdp1(store, model):
    config = peft.LoraConfig(r=2, trainable_token_indices=[3, 5])
    trainer = peft.get_peft_model(build("llama", 1, tie_word_embeddings=True), config)
    sharded = _fsdp1(trainer)
    publisher = Publisher(store, model, sharded, names="checkpoint")
    for it in sharded.parameters():
        it.data += it.requires_grad
    assert publisher.publish(step=1).wait() == 1


def test_an_adapters_tied_tensor_is_not_taken_for_the_bases_under_fsdp1(ranks, model):
    ranks.run(_train_tied_tokens_under_fsdp1, model)
