"""An adapter is published alone only while the rest of its model is what a worker has."""

import subprocess
from unittest import mock

import peft
import pytest
import torch
import transformers
from conftest import COMMAND
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.utils._python_dispatch import TorchDispatchMode

from reshard import InvalidArgument
from reshard.torch import Publisher, Subscriber

from .families import build, logits
from .test_adapter_configs import adapted, assert_follows, assert_refused, trained
from .traits import publish

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning:peft")


def _train_norms_under_fsdp1(store, model):
    trainer = adapted()
    trainer.get_base_model().model.norm.requires_grad_()
    sharded = FullyShardedDataParallel(trainer, device_id=torch.device("cpu"), use_orig_params=True)
    with pytest.raises(InvalidArgument, match=r"model\.norm\.weight' requires a gradient"):
        Publisher(store, model, sharded, names="checkpoint")


def test_a_trained_base_weight_is_refused_under_fsdp1(ranks, model):
    ranks.run(_train_norms_under_fsdp1, model)


def test_a_base_weight_that_is_thawed_later_is_refused_behind_a_hook(store, model):
    trainer = adapted()
    trainer.register_state_dict_post_hook(lambda *_: None)
    publisher = Publisher(store, model, trainer, names="checkpoint")
    publisher.publish().wait()
    trainer.get_base_model().model.norm.requires_grad_()
    with pytest.raises(InvalidArgument, match="requires a gradient"):
        publisher.publish()


def test_a_batch_norm_that_training_moves_is_refused(store, model):
    base = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4))
    trainer = peft.get_peft_model(base, peft.LoraConfig(target_modules=["0"]))
    with pytest.raises(InvalidArgument, match=r"running_mean' .* in training mode"):
        Publisher(store, model, trainer.train(), names="checkpoint")

    publisher = Publisher(store, model, trainer.eval(), names="checkpoint")
    publisher.publish().wait()
    trainer.train()(torch.randn(3, 4))
    trainer.eval()
    with pytest.raises(InvalidArgument, match="running_mean' has changed"):
        publisher.publish()


def test_a_base_weight_may_move_but_not_change(store, model):
    trainer = trained(adapted())
    publisher = Publisher(store, model, trainer, names="checkpoint")
    weight = trainer.get_base_model().model.layers[1].mlp.up_proj.weight
    weight.data = weight.data.clone()
    publisher.publish().wait()
    weight.data *= 0.99
    with pytest.raises(InvalidArgument, match=r"1\.mlp\.up_proj\.weight' has changed"):
        publisher.publish()


def test_another_merged_adapter_is_refused(store, model):
    trainer = adapted()
    trainer.add_adapter("sft", peft.LoraConfig(init_lora_weights=False, target_modules=["up_proj"]))
    trainer.merge_adapter(["sft"])
    with pytest.raises(InvalidArgument, match="merged into its weight, 'sft'"):
        Publisher(store, model, trainer, names="checkpoint")


def test_configs_are_compared_through_a_wrapper_that_tensors_are_paired_through(store, model):
    publish(store, model, torch.nn.ModuleDict({"module": trained(adapted())}))
    assert_refused(store, model, adapted(lora_alpha=32), "module", "lora_alpha=8")
    assert_follows(store, model, adapted(), adapted(), "module")


def test_merge_lora_refuses_at_once_what_it_cannot_merge(store, model):
    from transformers.integrations.finegrained_fp8 import FP8Linear

    quantised = torch.nn.Sequential(FP8Linear(128, 128, block_size=(128, 128)))
    for trainer, reason in [
        (peft.get_peft_model(quantised, peft.LoraConfig(target_modules=["0"])), "float8_e4m3fn"),
        (adapted(alora_invocation_tokens=[5, 9], task_type="CAUSAL_LM"), "ALora"),
    ]:
        with pytest.raises(InvalidArgument, match=reason):
            Publisher(store, model, trainer, merge_lora=True)


def test_a_worker_with_another_active_adapter_is_refused_unless_it_has_chosen_that(store, model):
    for it in (trainer := adapted(), worker := adapted()):
        it.add_adapter("reference", peft.LoraConfig(target_modules=["q_proj"]))
    worker.set_adapter("reference")
    publisher, subscriber = Publisher(store, model, trained(trainer)), Subscriber(store, model, worker)
    publisher.publish().wait()
    with pytest.raises(InvalidArgument, match=r"\['default'\] active, and the target has \['reference'\]"):
        subscriber.fetch()
    assert Subscriber(store, model, worker, strict=False).fetch() == 1

    worker.set_adapter("default")
    subscriber.fetch()
    torch.testing.assert_close(logits(worker), logits(trainer))
    switching = Subscriber(store, model, worker)
    trainer.set_adapter("reference")
    publisher.publish().wait()
    with pytest.raises(InvalidArgument, match=r"\['reference'\] active"):
        switching.fetch()
    worker.set_adapter("reference")
    assert (switching.fetch(1), switching.fetch(2)) == (1, 2)


@pytest.mark.parametrize("use_dora", [False, True])
def test_adapters_must_be_active_in_one_order_unless_they_add_up(store, model, use_dora):
    trainer, worker = (adapted(use_dora=use_dora) for _ in "tw")
    for it, order in (trainer, 1), (worker, -1):
        it.add_adapter("second", peft.LoraConfig(target_modules=["q_proj"], use_dora=use_dora))
        it.base_model.set_adapter(["default", "second"][::order])
    Publisher(store, model, trainer).publish().wait()
    subscriber = Subscriber(store, model, worker)
    if use_dora:
        with pytest.raises(InvalidArgument, match=r"the target has \['second', 'default'\]"):
            subscriber.fetch()
        worker.base_model.set_adapter(["default", "second"])
    assert subscriber.fetch() == 1


@pytest.mark.parametrize("names", ["module", "checkpoint"])
def test_an_adapter_that_only_one_side_has_disabled_is_refused(store, model, names):
    trainer, worker = adapted(), adapted()
    publisher = Publisher(store, model, trainer, names=names)
    switching = Subscriber(store, model, worker, names=names)
    publisher.publish().wait()
    with worker.disable_adapter():
        assert switching.fetch() == 1
        with pytest.raises(InvalidArgument, match="enable_adapter_layers"):
            Subscriber(store, model, worker, names=names).fetch()
    with trainer.disable_adapter(), pytest.raises(InvalidArgument, match="enable_adapter_layers"):
        switching.fetch(publisher.publish().wait())


@pytest.mark.parametrize("kind", [peft.PrefixTuningConfig, peft.PromptTuningConfig])
def test_so_is_one_with_another_prompt_learning_adapter(store, model, kind):
    def make():
        configs = (kind(task_type="CAUSAL_LM", num_virtual_tokens=4) for _ in range(2))
        (both := peft.get_peft_model(build("llama", 1), next(configs))).add_adapter("second", next(configs))
        return both.eval()

    trainer, worker = make(), make()
    publisher, subscriber = Publisher(store, model, trainer), Subscriber(store, model, worker)
    subscriber.fetch(publisher.publish().wait())
    trainer.set_adapter("second")
    with pytest.raises(InvalidArgument, match=r"\['second'\] active, and the target has \['default'\]"):
        subscriber.fetch(publisher.publish().wait())
    worker.set_adapter("second")
    assert subscriber.fetch() == 2 and torch.equal(logits(worker), logits(trainer))


def test_checking_a_config_computes_nothing_of_a_layers_size(store, model):
    sizes = []

    class Watch(TorchDispatchMode):
        def __torch_dispatch__(self, operator, types, args=(), kwargs=None):
            result = operator(*args, **kwargs or {})
            if torch.Tag.nondeterministic_seeded in operator.tags and not result.is_meta:
                sizes.append(result.numel())
            return result

    base = torch.nn.Sequential(torch.nn.Linear(256, 256))
    trainer = peft.get_peft_model(base, peft.FourierFTConfig(target_modules=["0"]))
    with Watch():
        Publisher(store, model, trainer, names="checkpoint").close()
    assert max(sizes, default=0) < 256 * 256


def test_a_kind_that_needs_real_tensors_is_made_once_for_alike_layers(store, model):
    config = peft.BOFTConfig(target_modules=["q_proj", "v_proj"])
    trainer, layer = peft.get_peft_model(build("llama", 1), config), peft.tuners.boft.BOFTLayer
    assert sum(isinstance(it, layer) for it in trainer.modules()) > 2
    with mock.patch.object(layer, "perm2mat", autospec=True, side_effect=layer.perm2mat) as make:
        Publisher(store, model, trainer, names="checkpoint").close()
    assert sum(it.args[1].is_cpu for it in make.call_args_list) == 2


@pytest.mark.parametrize(
    ("kind", "edit"),
    [
        (peft.LoHaConfig, {"alpha": 16}),
        (peft.LoKrConfig, {"alpha_pattern": {"v_proj": 3}}),
        (peft.BOFTConfig, {"boft_block_size": 8}),
        (peft.HRAConfig, {"apply_GS": True}),
        (peft.VeraConfig, {"target_modules": {"q_proj"}}),
        (peft.OFTConfig, {"use_cayley_neumann": False}),
    ],
)
def test_an_adapters_export_computes_alike_and_an_edited_config_is_refused(
    store, model, tmp_path, kind, edit
):
    config = kind(target_modules=["q_proj", "v_proj"])
    trainer = trained(peft.get_peft_model(build("llama", 1), config).eval())
    chance = torch.get_rng_state()
    publish(store, model, trainer, names="checkpoint")
    assert torch.equal(chance, torch.get_rng_state())
    vars(config).update(edit)
    with pytest.raises(InvalidArgument, match="Editing a config"):
        publish(store, model, trainer, names="checkpoint")
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    loaded = peft.PeftModel.from_pretrained(build("llama", 1), tmp_path)
    torch.testing.assert_close(logits(loaded), logits(trainer))


def test_a_config_that_cannot_be_checked_needs_the_callers_word(store, model, tmp_path):
    config = peft.FrodConfig(target_modules=["q_proj", "v_proj"])
    trainer = trained(peft.get_peft_model(build("llama", 1), config).eval())
    with pytest.raises(InvalidArgument, match="trust_config=True"):
        publish(store, model, trainer, names="checkpoint")
    publish(store, model, trainer, names="checkpoint", trust_config=True)
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    loaded = peft.PeftModel.from_pretrained(build("llama", 1), tmp_path)
    torch.testing.assert_close(logits(loaded), logits(trainer))


def test_a_base_with_the_same_weights_and_other_settings_is_refused(store, model):
    def on_base(theta, **settings):
        base = build("llama", 1, rope_parameters={"rope_type": "default", "rope_theta": theta}, **settings)
        return peft.get_peft_model(base, peft.LoraConfig(target_modules=["q_proj"]))

    Publisher(store, model, on_base(1e6), names="checkpoint").publish().wait()
    with pytest.raises(InvalidArgument, match=r"rope_theta=1000000\.0, and the target's has .*=10000\.0"):
        Subscriber(store, model, on_base(1e4), names="checkpoint").fetch()
    assert Subscriber(store, model, on_base(1e4), names="checkpoint", strict=False).fetch() == 1
    alike = on_base(1e6, use_cache=False, transformers_weights="other.safetensors")
    assert Subscriber(store, model, alike, names="checkpoint").fetch() == 1


def test_a_reward_models_first_step_makes_no_other_base(store, model):
    def make():
        config = build("llama", 1, num_labels=1, pad_token_id=0).config
        torch.manual_seed(0)
        base = transformers.LlamaForSequenceClassification(config)
        return peft.get_peft_model(base, peft.LoraConfig(task_type="SEQ_CLS", target_modules=["q_proj"]))

    trainer, worker = make(), make()
    trainer(torch.tensor([[3, 4]]), labels=torch.ones(1))
    assert trainer.config.problem_type != worker.config.problem_type
    publish(store, model, trainer, names="checkpoint")
    assert Subscriber(store, model, worker, names="checkpoint").fetch() == 1
