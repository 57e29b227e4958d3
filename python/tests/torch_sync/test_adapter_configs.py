"""After fetching an adapter, a model computes what the trainer's does, or the call has refused."""

import copy
import json
from functools import partial

import peft
import pytest
import torch

from reshard import InvalidArgument
from reshard.torch import Publisher, Subscriber

from .families import build, logits, stored
from .traits import publish

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning:peft")
both_names = pytest.mark.parametrize("names", ["checkpoint", "module"])


def adapted(**changes):
    settings = {"r": 4, "lora_alpha": 8, "target_modules": ["q_proj", "v_proj"]} | changes
    return peft.get_peft_model(build("llama", 1), peft.LoraConfig(**settings)).eval()


@torch.no_grad()
def trained(trainer):
    for parameter in (it for it in trainer.parameters() if it.requires_grad):
        parameter.add_(torch.randn_like(parameter) / 4)
    return trainer


def assert_follows(store, model: str, trainer, worker, names: str) -> None:
    Subscriber(store, model, worker, names=names).fetch(publish(store, model, trained(trainer), names=names))
    torch.testing.assert_close(logits(worker), logits(trainer), rtol=0, atol=1e-3)


def assert_refused(store, model: str, worker, names: str, message: str) -> None:
    before = logits(worker)
    with Subscriber(store, model, worker, names=names) as subscriber:
        for call in (subscriber.fetch, lambda: subscriber.stage().apply()):
            with pytest.raises(InvalidArgument, match=message):
                call()
    assert torch.equal(logits(worker), before)


@both_names
@pytest.mark.parametrize(
    "change",
    [{"lora_alpha": 16}, {"use_rslora": True}, {"alpha_pattern": {"v_proj": 3}}],
    ids=lambda it: next(iter(it)),
)
def test_another_scale_is_refused_on_either_side(store, model, names, change):
    for trainer, worker in ((adapted(**change), adapted()), (adapted(), adapted(**change))):
        publish(store, model, trained(trainer), names=names)
        assert_refused(store, model, worker, names, next(iter(change)))
    assert_follows(store, model, adapted(**change), adapted(**change), names)


@both_names
def test_settings_that_change_no_output_may_differ(store, model, names):
    trainer = adapted(lora_dropout=0.1, init_lora_weights="gaussian", task_type="CAUSAL_LM")
    assert_follows(
        store, model, trainer, adapted(target_modules=r".*\.[qv]_proj", inference_mode=True), names
    )


@both_names
def test_each_version_is_compared_and_still_comes_as_a_patch(store, model, names):
    trainer, worker = (adapted(r=256, lora_alpha=256) for _ in range(2))
    with Subscriber(store, model, worker, names=names) as subscriber:
        with Publisher(store, model, trained(trainer), names=names) as publisher:
            for _ in range(3):
                next(it for it in trainer.parameters() if it.requires_grad).data[0, 0] += 1
                subscriber.fetch(publisher.publish().wait())
        assert subscriber.last_read.received_bytes < store.info(model).nbytes / 4
        # The first has a config of the same length, and so the same layout.
        for alpha in (512, 1024):
            with pytest.raises(InvalidArgument, match=f"lora_alpha={alpha}"):
                subscriber.fetch(publish(store, model, adapted(r=256, lora_alpha=alpha), names=names))
        assert subscriber.version == 3 and torch.equal(logits(worker), logits(trainer))


@pytest.mark.parametrize("way", ["pissa", "olora"])
def test_an_initialisation_that_changes_the_base_must_be_the_same(store, model, way):
    for trainer, worker in ((way, True), (True, way)):
        publish(store, model, trained(adapted(init_lora_weights=trainer)), names="checkpoint")
        assert_refused(store, model, adapted(init_lora_weights=worker), "checkpoint", "init_lora_weights")
    assert_follows(store, model, adapted(init_lora_weights=way), adapted(init_lora_weights=way), "checkpoint")
    assert_follows(store, model, adapted(init_lora_weights=way), adapted(), "module")


def with_a_second_adapter():
    (both := adapted()).add_adapter(
        "other", peft.LoraConfig(target_modules=["k_proj"], init_lora_weights="pissa")
    )
    return both


@pytest.mark.parametrize("make", [lambda: adapted(init_lora_weights="pissa_niter_2"), with_a_second_adapter])
def test_a_base_that_the_config_does_not_give_is_refused_on_either_side(store, model, make):
    with pytest.raises(InvalidArgument, match="changed the base weights"):
        Publisher(store, model, make(), names="checkpoint")
    publish(store, model, trained(adapted()), names="checkpoint")
    assert_refused(store, model, make(), "checkpoint", "init_lora_weights")
    assert_follows(store, model, make(), make(), "module")


def rescale(adapter) -> None:
    adapter.base_model.model.model.layers[1].self_attn.v_proj.set_scale("default", 2)


@both_names
def test_layers_that_are_merged_or_rescaled_are_refused(store, model, names):
    with Publisher(store, model, trainer := trained(adapted()), names=names) as publisher:
        publisher.publish().wait()
        for change, message in ((lambda it: it.merge_adapter(), "unmerge_adapter"), (rescale, "set_scale")):
            change(worker := trained(adapted()))
            assert_refused(store, model, worker, names, message)
        rescale(trainer)
        with pytest.raises(InvalidArgument, match="set_scale"):
            publisher.publish()


@both_names
def test_a_merged_trainer_is_refused(store, model, names):
    (trainer := trained(adapted())).merge_adapter()
    with pytest.raises(InvalidArgument, match="unmerge_adapter"):
        Publisher(store, model, trainer, names=names)


def test_a_config_from_another_release_of_peft_is_compared_by_what_it_turns_on(store, model):
    publish(store, model, trained(adapted()), names="checkpoint")
    tensors, old = stored(store, model), {"peft_type": "LORA", "r": 4, "lora_alpha": 8, "use_later": False}
    publish(store, model, tensors, files={"adapter_config.json": json.dumps(old)})
    assert Subscriber(store, model, adapted(), names="checkpoint", strict=False).fetch() == 2
    for text, message in (
        (json.dumps(old | {"use_later": True}), "use_later"),
        ("[1]", "no adapter's config"),
    ):
        publish(store, model, tensors, files={"adapter_config.json": text})
        assert_refused(store, model, adapted(), "checkpoint", message)


def test_an_adapter_that_transformers_added_is_compared_too(store, model):
    worker = build("llama", 1)
    worker.add_adapter(peft.LoraConfig(r=4, lora_alpha=8, target_modules=["q_proj", "v_proj"]))
    publish(store, model, trained(adapted(lora_alpha=16)), names="checkpoint")
    assert_refused(store, model, worker, "checkpoint", "lora_alpha=16")
    assert_follows(store, model, adapted(), worker, "checkpoint")


@both_names
def test_a_pattern_keeps_its_order_since_its_first_match_counts(store, model, names):
    pattern = {"self_attn.q_proj": 32, "q_proj": 2}
    assert_follows(store, model, adapted(alpha_pattern=pattern), adapted(alpha_pattern=pattern), names)
    worker = adapted(alpha_pattern=dict(reversed(pattern.items())))
    assert_refused(store, model, worker, names, "alpha_pattern")


@both_names
@pytest.mark.parametrize("change", [{"lora_alpha": 16}, {"use_rslora": True}], ids=lambda it: next(iter(it)))
def test_a_config_that_was_edited_after_its_layers_were_made_is_refused(store, model, names, change):
    vars((edited := adapted()).peft_config["default"]).update(change)
    with pytest.raises(InvalidArgument, match="Editing a config"):
        Publisher(store, model, edited, names=names)
    publish(store, model, trained(adapted(**change)), names=names)
    assert_refused(store, model, edited, names, "Editing a config")


@both_names
@pytest.mark.parametrize("alpha", [8, 16])
def test_an_adapter_that_is_made_anew_is_published_only_with_its_own_config(store, model, names, alpha):
    with Publisher(store, model, trainer := adapted(), names=names) as publisher:
        trainer.base_model.delete_adapter("default")
        trainer.add_adapter("default", adapted(lora_alpha=alpha).peft_config["default"])
        trainer.set_adapter("default")
        if alpha == 8:
            assert publisher.publish().wait() == 1
        else:
            with pytest.raises(InvalidArgument, match="make a new one") as raised:
                publisher.publish()
            assert raised.value.code == "tensors_changed"


def test_a_trained_base_weight_that_the_adapter_lacks_is_refused(store, model):
    (trainer := adapted()).get_base_model().model.norm.requires_grad_(True)
    with pytest.raises(InvalidArgument, match=r"norm\.weight.*modules_to_save"):
        Publisher(store, model, trainer, names="checkpoint")
    assert_follows(store, model, trainer, adapted(), "module")
    saving = {"modules_to_save": ["model.norm"], "bias": "all"}
    (trainer := adapted(**saving)).add_adapter("other", peft.LoraConfig(target_modules=["k_proj"]))
    trainer.set_requires_grad(["default", "other"])
    assert_follows(store, model, trainer, adapted(**saving), "checkpoint")


def test_a_base_weight_that_is_unfrozen_later_is_refused_too(store, model):
    with Publisher(store, model, trainer := adapted(), names="checkpoint") as publisher:
        publisher.publish().wait()
        trainer.get_base_model().model.norm.requires_grad_(True)
        with pytest.raises(InvalidArgument, match=r"norm\.weight.*modules_to_save"):
            publisher.publish()


@both_names
@pytest.mark.parametrize(
    ("kind", "setting"),
    [
        (peft.LoHaConfig, "alpha"),
        (peft.LoKrConfig, "alpha"),
        (partial(peft.FourierFTConfig, n_frequency=64), "random_loc_seed"),
    ],
)
def test_an_edited_config_of_another_kind_is_refused_on_either_side(
    store, model, names, kind, setting, monkeypatch
):
    def made(value, claimed):
        config = kind(target_modules=["q_proj", "v_proj"], **{setting: value})
        adapter = peft.get_peft_model(build("llama", 1), config).eval()
        setattr(adapter.peft_config["default"], setting, claimed)
        return adapter

    assert_follows(store, model, made(16, 16), made(16, 16), names)
    assert_refused(store, model, made(8, 16), names, "Editing a config")
    if names == "checkpoint":
        with pytest.raises(InvalidArgument, match="Editing a config"):
            publish(store, model, made(8, 16), names=names)
        # Earlier releases published it.
        monkeypatch.setattr("reshard._torch.peft.adapters.Adapters.check_config", lambda *_: None)
    publish(store, model, trained(made(8, 16)), names=names)
    assert_refused(store, model, made(16, 16), names, "Editing a config")


def test_an_edit_that_moves_an_alpha_to_another_layer_is_refused(store, model):
    publish(store, model, trained(adapted(alpha_pattern={"q_proj": 3})), names="checkpoint")
    edited = adapted(alpha_pattern={"v_proj": 3})
    edited.peft_config["default"].alpha_pattern = {"q_proj": 3}
    assert_refused(store, model, edited, "checkpoint", "Editing a config")


@both_names
def test_two_adapters_may_have_one_config(store, model, names):
    for it in (pair := (adapted(), adapted())):
        it.add_adapter("reference", it.peft_config["default"])
    assert_follows(store, model, *pair, names)


@both_names
def test_adalora_has_a_scale_of_its_own(store, model, names):
    config = peft.AdaLoraConfig(lora_alpha=8, total_step=9, target_modules=["q_proj", "v_proj"])
    trainer, worker = (peft.get_peft_model(build("llama", 1), copy.deepcopy(config)) for _ in range(2))
    assert_follows(store, model, trainer.eval(), worker.eval(), names)
    rescale(worker)
    assert_refused(store, model, worker, names, "set_scale")
