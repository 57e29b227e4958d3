"""TRL's own trainers, against a real `vllm serve`."""

import copy
import functools
import json
import re
import subprocess
import sys
from contextlib import closing, nullcontext
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import every_family
import peft
import pytest
import requests
import torch
from conftest import COMMAND
from known import known_bug
from safetensors.torch import load_file
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.distributed.fsdp.wrap import ModuleWrapPolicy
from transformers import AutoModelForCausalLM, AutoTokenizer, GPT2Config, GPT2LMHeadModel, MixtralConfig
from transformers.core_model_loading import Chunk, WeightConverter
from transformers.integrations.bitsandbytes import Bnb4bitDeserialize
from transformers.models.llama.modeling_llama import LlamaDecoderLayer
from transformers.pytorch_utils import Conv1D
from trl.generation.vllm_client import VLLMClient
from trl.generation.vllm_generation import VLLMGeneration
from vllm.distributed.weight_transfer import HTTPVLLMWeightSyncClient

import reshard
from reshard.torch import Publisher, iter_weights
from reshard.vllm import _samples
from reshard.vllm._publishing import Publishing
from reshard.vllm.trainer import ReshardTrainerInitInfo

from . import trainers, trl_async_job, trl_job
from .models import llama, save
from .server import serving

pytestmark = pytest.mark.xdist_group("trl")

TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr", "127.0.0.1"]


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    folder = tmp_path_factory.mktemp("llama")
    save(llama(0), folder)
    return str(folder)


@pytest.fixture(scope="module")
def server(cluster, checkpoint):
    with serving(checkpoint, "--load-format", "dummy", "--logprobs-mode", "processed_logprobs") as server:
        yield server


def greedy(trainer) -> list[list[int]]:
    return trainer.vllm_generation.vllm_client.generate([[5, 17, 400]], temperature=0)["completion_ids"]


def lose_weights(server) -> None:
    """It goes on with weights that are no version's, as after a restart."""
    server.post("weight_checker", action="reset")
    assert server.version() == "unknown"


def test_a_trainer_finds_each_steps_weights_on_the_server(server, checkpoint):
    job = Path(__file__).with_name("trl_checked_job.py")
    command = [sys.executable, job, "--model", checkpoint, "--server", server.url, "--steps", "4"]
    steps = re.findall(
        r"^step (\d): .*\((\w+)\), with all 14", subprocess.check_output(command, text=True), re.M
    )
    assert [step for step, _ in steps] == list("0123")
    assert len({digest for _, digest in steps}) == 4


@pytest.mark.parametrize(("ranks", "job"), [(2, ["grpo", "lora"]), (1, ["rloo"])])
def test_a_trainer_leaves_its_last_weights_on_the_server(
    server, checkpoint, store, model, tmp_path, ranks, job
):
    job = [trl_job.__file__, checkpoint, server.url, model, tmp_path, *job]
    store.configure(model, retain=8)
    subprocess.run([*TORCHRUN, f"--nproc-per-node={ranks}", *job], check=True)
    # The last is the job's own sync, after `train()`.
    assert [store.info(model, it).step for it in store.versions(model)] == [0, 1, 2, 3, 3]
    assert server.version() == str(store.latest(model))
    # Matrices go in the server's dtype, so that they have deltas.
    assert {(it.ndim, it.dtype) for _, it in iter_weights(store, model)} == {
        (2, torch.bfloat16),
        (1, torch.float32),
    }

    synced, trained = server.checksums(), AutoModelForCausalLM.from_pretrained(tmp_path)
    for weights, same in [(llama(0), False), (trained, True)]:
        engine = trainers.engine(0, server.url, f"{model}-check", weights)
        engine.send_weights()
        engine.shutdown()
        assert (server.checksums() == synced) == same


@pytest.mark.parametrize("keeps_the_best", [False, True])
def test_training_ends_with_the_trained_model_saved(
    server, checkpoint, store, model, tmp_path, keeps_the_best
):
    options = {"max_steps": 2}
    if keeps_the_best:
        options |= {"load_best_model_at_end": True, "eval_strategy": "steps", "save_strategy": "steps"}
        options |= {"eval_steps": 1, "save_steps": 1, "per_device_eval_batch_size": 2}
        # That is the first step's.
        options |= {"metric_for_best_model": "eval_step", "greater_is_better": False}
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo", **options)
    evaluate = trainer.evaluate
    trainer.evaluate = lambda **it: evaluate(**it) | {"eval_step": trainer.state.global_step}
    trainer.train()
    assert store.info(model).saved and store.info(model).step == (1 if keeps_the_best else 2)
    trained = trainer.model.state_dict()
    assert all(torch.equal(it, trained[name].to(it.dtype)) for name, it in iter_weights(store, model))
    if keeps_the_best:
        trainer.evaluate()
        assert store.info(model).step == 1
        assert server.version() == str(store.latest(model)) and server.answers_as(trainer.model, [5, 17, 400])


def test_the_wait_for_the_trained_model_has_the_trainers_timeout(cluster, model):
    publishing = Publishing(ReshardTrainerInitInfo(model, None, 77, rank=0), llama(0))
    publishing.commit(1)
    with mock.patch.object(reshard.Commit, "wait", autospec=True, side_effect=reshard.Commit.wait) as wait:
        assert publishing.wait_until_saved()
    wait.assert_called_once_with(mock.ANY, 77)
    publishing.close()


def test_a_model_without_plain_shards_goes_through_trls_own_gathering(
    server, checkpoint, store, model, tmp_path
):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")
    trainer.model.load_state_dict(llama(5).state_dict())
    trainer.model.is_quantized = True
    trainer.vllm_generation.sync_weights()
    assert server.answers_as(trainer.model, [5, 17, 400])
    assert store.info(model).tensors["model.embed_tokens.weight"].dtype == "bf16"


def gathering(model, trainer, quantize=None, fsdp1=None, is_quantized=True) -> Publishing:
    """It publishes as for a quantised model, with TRL's own walk. `fsdp1` is a wrapper around the model."""
    generation = object.__new__(VLLMGeneration)
    generation.model, trainer.is_quantized = trainer, is_quantized
    version = None if fsdp1 is None else 1
    generation._dist = SimpleNamespace(
        is_zero3=False, is_fsdp=bool(version), fsdp_version=version, gather_params=nullcontext
    )
    source, options = reshard.trl._source_of(
        SimpleNamespace(vllm_generation=generation, model=fsdp1), torch.float32
    )
    init = ReshardTrainerInitInfo(model, publisher=options | {"quantize": quantize}, rank=0)
    (publishing := Publishing(init, source)).keywords_for = reshard.trl._merging
    return publishing


def gathered(store, model, trainer, quantize=None) -> None:
    with closing(gathering(model, trainer, quantize)) as publishing:
        publishing.commit(0)


@pytest.fixture
def fsdp1():
    units = ModuleWrapPolicy({LlamaDecoderLayer})
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    yield functools.partial(FullyShardedDataParallel, auto_wrap_policy=units, device_id=torch.device("cpu"))
    torch.distributed.destroy_process_group()


@pytest.mark.parametrize("outer", [lambda it: it, functools.partial(torch.compile, backend="eager")])
def test_fsdp1_is_gathered_whole_before_its_first_forward_pass(store, model, tmp_path, fsdp1, outer):
    root = fsdp1(base := llama(0).float())
    with closing(gathering(model, base, fsdp1=outer(root))) as publishing:
        publishing.commit(0)
    export_like(root, model, tmp_path)
    assert store.info(model).tensors.keys() <= llama(0).state_dict().keys()


def under_another_name(base, lora):
    return peft.get_peft_model(base, lora, "tutor")


def by_transformers(base, lora):
    base.add_adapter(lora)
    return base


@pytest.mark.parametrize(
    "lora",
    [
        {"target_modules": ["q_proj"], "lora_bias": True},
        {"target_modules": ["embed_tokens"]},
        {"target_modules": ["lm_head"]},
        {"target_modules": ["embed_tokens", "lm_head"]},
        {"target_modules": ["embed_tokens"], "ensure_weight_tying": True},
        {"target_modules": ["q_proj"], "modules_to_save": ["embed_tokens"]},
        {"target_modules": ["q_proj"], "modules_to_save": ["embed_tokens"], "ensure_weight_tying": True},
        {"target_modules": ["q_proj"], "trainable_token_indices": [5, 17]},
    ],
)
@pytest.mark.parametrize("adapt", [peft.get_peft_model, under_another_name, by_transformers])
def test_what_trl_gathers_computes_as_the_trainer_whatever_its_lora_adapts(
    store, model, tmp_path, lora, adapt
):
    base = llama(0, tie_word_embeddings=True, attention_bias=True).float()
    exported = export_of_gathered(store, model, tmp_path, adapt(base, peft.LoraConfig(**lora)))
    assert exported.config.tie_word_embeddings == ("lora_bias" in lora)


@pytest.mark.parametrize("is_tied", [False, True])
def test_layers_that_a_lora_replicates_are_all_gathered(store, model, tmp_path, is_tied):
    base = llama(0, tie_word_embeddings=is_tied, attention_bias=True).float()
    lora = peft.LoraConfig(target_modules=["q_proj"], layer_replication=[[0, 1], [0, 1]])
    export_of_gathered(store, model, tmp_path, peft.get_peft_model(base, lora))


def test_replicated_layers_may_have_a_lora_on_both_stacks_of_experts(store, model, tmp_path):
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_attention_heads": 8, "num_local_experts": 2}
    base = AutoModelForCausalLM.from_config(MixtralConfig(vocab_size=512, num_hidden_layers=1, **sizes))
    stacks = ["mlp.experts.gate_up_proj", "mlp.experts.down_proj"]
    lora = peft.LoraConfig(target_modules=[], target_parameters=stacks, layer_replication=[[0, 1], [0, 1]])
    export_of_gathered(store, model, tmp_path, peft.get_peft_model(base, lora))


@pytest.mark.parametrize("state", ["merged", "disabled", "merged and disabled"])
@pytest.mark.parametrize(
    "lora", [{"lora_bias": True}, {"modules_to_save": ["lm_head"]}, {"trainable_token_indices": [5, 17]}]
)
def test_a_gathered_version_follows_the_state_of_its_adapter(store, model, tmp_path, lora, state):
    base = llama(0, tie_word_embeddings=True, attention_bias=True).float()
    trainer = stepped(peft.get_peft_model(base, peft.LoraConfig(target_modules=["v_proj"], **lora)))
    with closing(gathering(model, trainer)) as publishing:
        publishing.commit(0)
        if "merged" in state:
            trainer.merge_adapter()
        with trainer.disable_adapter() if "disabled" in state else nullcontext():
            publishing.commit(1)
            export_like(trainer, model, tmp_path)


def test_a_gathered_version_has_the_configs_and_adapters_of_its_own_sync(store, model, tmp_path):
    base = llama(0, tie_word_embeddings=True).float()
    trainer = peft.get_peft_model(base, peft.LoraConfig(target_modules=["q_proj"]))
    with closing(gathering(model, trainer)) as publishing:
        publishing.commit(0)
        base.generation_config.eos_token_id = [2, 7]
        publishing.commit(1)
        assert export_like(trainer.eval(), model, tmp_path / "1").generation_config.eos_token_id == [2, 7]
        trainer.add_adapter("second", peft.LoraConfig(target_modules=["embed_tokens"]))
        trainer.set_adapter("second")
        stepped(trainer)
        publishing.commit(2)
        assert not export_like(trainer, model, tmp_path / "2").config.tie_word_embeddings


def test_a_gathered_model_is_quantised_as_the_model_itself_is(store, model):
    """Its checkpoint joins two weights. It also has a layer that isn't linear, and one that only seems so."""
    base = llama(0).float()
    joined = ["mlp.gate_proj.weight", "mlp.up_proj.weight"]
    base._weight_conversions = [WeightConverter("mlp.both.weight", joined, [Chunk(dim=0)])]
    base.model.layers[0].mlp.down_proj = Conv1D(*base.model.layers[0].mlp.down_proj.weight.shape)
    base.model.layers[1].mlp.down_proj.source_cls = Conv1D
    gathered(store, model, base, quantize="fp8-channel")
    with Publisher(store, model, base, names="checkpoint", quantize="fp8-channel") as publisher:
        publisher.publish()
    ours, plain = (dict(iter_weights(store, model, it)) for it in (1, 2))
    assert ours.keys() == plain.keys()
    assert all(torch.equal(it.float(), plain[name].float()) for name, it in ours.items())
    assert {name.split(".")[3] for name in ours if name.endswith("_scale")} == {"self_attn"}
    with store.hold(model, 1) as first, store.hold(model, 2) as second:
        assert json.loads(first.files()["config.json"]) == json.loads(second.files()["config.json"])


@pytest.mark.filterwarnings("ignore")
def test_names_that_saving_shifts_together_are_gathered_as_the_checkpoints(store, model, tmp_path):
    (trainer := every_family.tiny("kimi_k25")).save_pretrained(tmp_path)
    for it in (trainer, type(trainer).from_pretrained(tmp_path)):
        gathered(store, model, it)
        assert store.info(model).tensors.keys() == load_file(tmp_path / "model.safetensors").keys()


def test_a_conv1d_that_quantising_has_made_a_linear_layer_is_transposed_back(store, model, tmp_path):
    base = GPT2LMHeadModel(GPT2Config(vocab_size=512, n_layer=1, n_embd=16, n_head=2))
    # As transformers does for bitsandbytes.
    for path, old in [it for it in base.named_modules() if isinstance(it[1], Conv1D)]:
        base.set_submodule(path, new := torch.nn.Linear(*old.weight.shape))
        new.source_cls = Conv1D
    trainer = peft.get_peft_model(base, peft.LoraConfig(target_modules=["c_proj"]))
    export_of_gathered(store, model, tmp_path, trainer)


@pytest.mark.parametrize("has_run", [False, True])
def test_an_8_bit_base_is_dequantised(store, model, has_run):
    lora = peft.LoraConfig(target_modules=["q_proj"], init_lora_weights=False)
    trainer = peft.get_peft_model(base := llama(0).float(), lora)
    expected = copy.deepcopy(trainer).merge_and_unload().state_dict()
    base.is_loaded_in_8bit, base.config.quantization_config = True, {"load_in_8bit": True}
    # As bitsandbytes keeps a layer.
    for layer in ((attention := base.model.layers[0].self_attn).q_proj.base_layer, attention.k_proj):
        largest = layer.weight.data.abs().amax(1)
        codes = (layer.weight.data * 127 / largest[:, None]).round().to(torch.int8)
        layer.weight = torch.nn.Parameter(codes, requires_grad=False)
        layer.weight.SCB = None if has_run else largest
        layer.state = SimpleNamespace(SCB=largest if has_run else None)
    gathered(store, model, trainer)
    for name in (f"model.layers.0.self_attn.{it}_proj.weight" for it in "qk"):
        torch.testing.assert_close(torch.tensor(store.get(model, name)), expected[name], atol=2e-3, rtol=0)
    with store.hold(model) as held:
        assert b"quantization_config" not in held.files()["config.json"]


def test_a_base_that_was_saved_quantised_is_published(store, model, tmp_path):
    base = llama(0).float()
    # As transformers notes how it has loaded one.
    base._weight_conversions = [
        WeightConverter(["weight.absmax", "weight"], "weight", [Bnb4bitDeserialize(None)])
    ]
    trainer = peft.get_peft_model(base, peft.LoraConfig(target_modules=["q_proj"]))
    export_of_gathered(store, model, tmp_path, trainer)
    assert base._weight_conversions


def export_of_gathered(store, model, tmp_path, trainer):
    """It must compute as the trainer does after a step."""
    gathered(store, model, stepped(trainer))
    return export_like(trainer, model, tmp_path)


def stepped(trainer):
    for it in trainer.parameters():
        it.data += torch.randn_like(it) * 0.05 * it.requires_grad
    return trainer.eval()


def export_like(trainer, model, folder):
    subprocess.run([*COMMAND, "export", model, folder], check=True)
    exported, prompt = AutoModelForCausalLM.from_pretrained(folder), torch.tensor([[5, 17, 400]])
    torch.testing.assert_close(exported(prompt).logits, trainer(prompt).logits, atol=1e-3, rtol=0)
    return exported


STILL_REFUSED = known_bug(
    "trl-under-fsdp-neither-merges-nor-dequantises", reshard.InvalidArgument, "use_orig_params"
)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("adapt", "has_own"),
    [
        (peft.get_peft_model, True),
        (by_transformers, True),
        pytest.param(by_transformers, False, marks=STILL_REFUSED),
    ],
)
def test_a_lora_under_fsdp1_is_merged(store, model, tmp_path, fsdp1, adapt, has_own):
    trainer = stepped(adapt(llama(0).float(), peft.LoraConfig(target_modules=["q_proj", "v_proj"])))
    root = fsdp1(trainer.requires_grad_(), use_orig_params=has_own)
    with closing(gathering(model, trainer, fsdp1=root, is_quantized=False)) as publishing:
        publishing.commit(0)
    export_like(root, model, tmp_path)


@pytest.mark.filterwarnings("ignore")
def test_what_trl_cannot_gather_under_fsdp_is_refused(store, model, fsdp1):
    trainer = peft.get_peft_model(base := llama(0).float(), peft.LoraConfig(target_modules=["q_proj"]))
    root = fsdp1(trainer, use_orig_params=True)
    for base.is_loaded_in_4bit, reason in [(False, "merges no adapter"), (True, "bitsandbytes' codes")]:
        publishing = gathering(model, trainer, fsdp1=root)
        with closing(publishing), pytest.raises(reshard.InvalidArgument, match=reason):
            publishing.commit(0)


@pytest.mark.parametrize("is_quantized", [False, True])
@pytest.mark.parametrize("whole", [None, ["norm"]])
def test_a_model_whose_last_adapter_is_deleted_is_its_base(store, model, tmp_path, is_quantized, whole):
    lora = peft.LoraConfig(target_modules=["q_proj"], modules_to_save=whole)
    trainer = stepped(by_transformers(llama(0).float(), lora))
    with closing(gathering(model, trainer, is_quantized=is_quantized)) as publishing:
        publishing.commit(0)
        trainer.delete_adapter("default")
        publishing.commit(1)
    export_like(llama(0).float(), model, tmp_path)


def test_an_adapter_that_trl_would_leave_out_is_refused(store, model):
    with pytest.raises(reshard.InvalidArgument, match="only LoRA"):
        gathered(store, model, peft.get_peft_model(llama(0), peft.IA3Config()))


@pytest.mark.parametrize("has_synced", [False, True])
def test_a_lora_from_transformers_own_add_adapter_is_merged(server, checkpoint, model, tmp_path, has_synced):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")
    if has_synced:
        trainer.vllm_generation.sync_weights()
    trainer.model.add_adapter(peft.LoraConfig(target_modules="all-linear", init_lora_weights=False))
    trainer.vllm_generation.sync_weights()
    assert server.answers_as(trainer.model, [5, 17, 400]) and not server.answers_as(llama(0), [5, 17, 400])


def test_a_frozen_part_that_the_trainer_lacks_stays_as_the_server_has_it(
    server, checkpoint, store, model, tmp_path
):
    for seed, frozen in enumerate([[], ["model.layers.0"]]):
        trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo", frozen=frozen)
        first, second = layers = trainer.model.model.layers
        layers[0] = torch.nn.Module() if frozen else first
        second.load_state_dict(llama(seed).model.layers[1].state_dict())
        trainer.vllm_generation.sync_weights()
        layers[0] = first
        assert server.answers_as(trainer.model, [5, 17, 400])
    assert not any(".layers.0." in name for name in store.info(model).tensors)


@pytest.mark.parametrize("kind", ["grpo", "fleet"])
def test_a_nan_is_published_only_if_it_is_allowed(server, checkpoint, store, model, tmp_path, kind):
    def commit(allowed: bool) -> int:
        trainer = trl_job.make(
            checkpoint, server.url, model, tmp_path, kind, adapter={"allow_nonfinite": allowed}
        )
        trainer.model.model.norm.weight.data[3] = torch.nan
        if kind == "grpo":
            return trainer.vllm_generation._weight_transfer_engine._engine._commit(1)
        fleet = reshard.trl.Fleet(model, replicas=0, allow_nonfinite=allowed)
        return reshard.trl._FleetSender(trainer, [fleet], None, None)._publishings[0].commit(1)

    with pytest.raises(reshard.Error, match=r"model\.norm"):
        commit(False)
    assert commit(True) == store.latest(model)


def test_a_quantised_server_is_refused_only_if_its_format_cannot_be_made(server, checkpoint, model, tmp_path):
    info = VLLMClient(base_url=server.url).get_server_info()
    info["model_config"]["quantization"] = "fp8"
    with mock.patch.object(VLLMClient, "get_server_info", return_value=info):
        trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")
        with (
            mock.patch("reshard.trl.served_format", return_value={"refusal": "it is AWQ"}),
            pytest.raises(reshard.InvalidArgument, match="has a quantised model: it is AWQ"),
        ):
            trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")


def test_a_failed_sync_stops_training_before_it_generates_and_is_made_again(
    server, checkpoint, model, tmp_path
):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo", max_steps=1)
    trainer.model.load_state_dict(llama(6).state_dict())
    with (
        mock.patch.object(HTTPVLLMWeightSyncClient, "update_weights", side_effect=OSError("it is down")),
        mock.patch.object(trainer.vllm_generation, "generate") as generate,
        pytest.raises(OSError, match="it is down"),
    ):
        trainer.train()
    assert not generate.called
    trainer.train()
    assert server.answers_as(llama(6), [5, 17, 400])


def test_an_evaluation_that_casts_the_model_is_synced(server, checkpoint, store, model, tmp_path):
    options = {"max_steps": 1, "bf16": True, "bf16_full_eval": True, "per_device_eval_batch_size": 2}
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo", **options)
    trainer.train()
    trainer.evaluate(trainer.train_dataset.select([0]))
    assert {it.dtype for it in store.info(model).tensors.values()} == {"bf16"}
    assert server.version() == str(store.latest(model)) and server.answers_as(trainer.model, [5, 17, 400])


def test_a_sync_gives_up_on_a_server_that_stops_in_the_load_and_is_made_again(
    server, checkpoint, store, model, tmp_path
):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo", timeout=10)
    finish = HTTPVLLMWeightSyncClient.finish_weight_update

    def stopping(client, label):
        with server.paused():
            finish(client, label)

    with (
        mock.patch.object(HTTPVLLMWeightSyncClient, "finish_weight_update", stopping),
        pytest.raises(reshard.Timeout, match="may still load"),
    ):
        trainer.vllm_generation.sync_weights()
    trainer.model.load_state_dict(llama(7).state_dict())
    trainer.vllm_generation.sync_weights()
    assert server.version() == str(store.latest(model)) and server.answers_as(llama(7), [5, 17, 400])


def test_samples_of_a_server_that_has_lost_the_last_sync_are_made_again(server, checkpoint, model, tmp_path):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")
    trainer.model.load_state_dict(llama(8).state_dict())
    trainer.vllm_generation.sync_weights()
    expected = greedy(trainer)
    lose_weights(server)
    assert greedy(trainer) == expected and server.version() == "1"


def test_samples_of_a_replica_that_a_balancer_has_hidden_are_refused(server, checkpoint, model, tmp_path):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")
    trainer.vllm_generation.sync_weights()

    def relabel(reply, **_) -> None:
        """The other replica is this one with the label that it had at its start."""
        reply._content = reply.content.replace(b'"version":"1"', b'"version":"default"')

    trainer.vllm_generation.vllm_client.session.hooks["response"].append(relabel)
    with pytest.raises(reshard.InvalidArgument, match="has answered with weights 'default'"):
        greedy(trainer)


def test_a_fleet_waits_for_its_replica_and_not_for_an_evaluator(server, checkpoint, store, model, tmp_path):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "fleet", timeout=10)
    evaluator = store._listing(model, "evaluator")
    evaluator.set(1)
    with pytest.raises(reshard.Timeout):
        trainer.vllm_generation.sync_weights()


def test_a_fleets_request_is_repeated_until_a_replica_with_a_version_answers(
    server, checkpoint, store, model, tmp_path
):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "fleet")
    with store.follow(model, server.url):
        trainer.vllm_generation.sync_weights()
    expected, session, followers = greedy(trainer), trainer.vllm_generation.vllm_client.session, []
    lose_weights(server)

    def follow_again(*_, **__) -> None:
        followers[:] = followers or [store.follow(model, server.url)]

    # As behind a proxy that drops the headers.
    session.post = functools.partial(lambda post, url, headers, **it: post(url, **it), session.post)
    session.hooks["response"].append(follow_again)
    assert greedy(trainer) == expected
    followers[0].wait()


@pytest.mark.parametrize("replica", ["of another model", "behind"])
def test_a_fleet_takes_no_sample_of_other_weights(server, checkpoint, store, model, tmp_path, replica):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "fleet", timeout=600)
    with store.follow(model, server.url):
        trainer.vllm_generation.sync_weights()
    client = trainer.vllm_generation.vllm_client
    if replica == "behind":
        trainer.state.global_step = 1
        with mock.patch.object(reshard.Store, "_wait_for_replicas"):
            trainer.vllm_generation.sync_weights()
    else:
        # It has the same number and step.
        with (
            Publisher(store, f"{model}-other", llama(1)) as other,
            store.follow(f"{model}-other", server.url) as it,
        ):
            it.wait(other.publish(step=0).wait())
    # TRL's own adapter would repeat the request for 14 s.
    client.session.mount("http://", requests.adapters.HTTPAdapter())
    with pytest.raises(Exception, match=r"503.*(demands step 1|needs a version of)"):
        greedy(trainer)


def test_a_fleets_replica_refuses_a_trainer_that_needs_other_logprobs(server):
    client = VLLMClient(server.url)
    _samples.insist_on_a_version(client, _samples.Demands(["policy"]), True, 0)
    with mock.patch.object(client.session, "post", side_effect=OSError) as post, pytest.raises(OSError):
        client.generate([[5, 17]], temperature=0.7)
    assert post.call_args.kwargs["headers"][_samples.LOGPROBS] == "processed_logprobs"
    reply = requests.post(
        f"{server.url}/v1/completions", json={}, headers={_samples.LOGPROBS: "raw_logprobs"}
    )
    assert reply.status_code == 400 and "--logprobs-mode raw_logprobs" in reply.text


def test_a_replaced_trainer_that_syncs_after_its_training_leaves_the_model_to_its_successor(
    server, checkpoint, store, model, tmp_path
):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "fleet")
    sender = reshard.trl._FleetSender(trainer, [reshard.trl.Fleet(model, replicas=0)], None, None)
    for _ in range(2):
        sender.send()
        sender.on_train_end()
    with Publisher(store, model, llama(1)) as successor:
        successor.publish(step=100).wait()
        with pytest.raises(reshard.Conflict):
            sender.send()
        assert successor.publish(step=101).wait() == 4


def test_a_trainer_that_cannot_sync_is_refused_with_the_remedy(server, checkpoint, model, tmp_path):
    check = VLLMClient._check_weight_transfer
    with pytest.raises(reshard.InvalidArgument, match="use_vllm=True"):
        trl_job.make(checkpoint, server.url, model, tmp_path, "grpo", use_vllm=False)
    info = VLLMClient(server.url).get_server_info()
    with (
        mock.patch.object(
            VLLMClient, "get_server_info", return_value={**info, "weight_transfer_config": None}
        ),
        pytest.raises(reshard.InvalidArgument, match="--weight-transfer-config"),
    ):
        trl_job.make(checkpoint, server.url, model, tmp_path, "grpo")
    assert VLLMClient._check_weight_transfer is check


@pytest.mark.parametrize(
    ("ranks", "job", "kind"), [(2, trl_job, ["fleet", "lora"]), (1, trl_async_job, [])], ids=["lora", "async"]
)
def test_a_trainer_only_publishes_for_a_replica_that_follows(
    server, checkpoint, store, model, tmp_path, ranks, job, kind
):
    follower = store.follow(model, server.url)
    job = [job.__file__, checkpoint, server.url, model, tmp_path, *kind]
    output = subprocess.check_output([*TORCHRUN, f"--nproc-per-node={ranks}", *job], text=True)
    # Only the asynchronous trainer syncs after its last step.
    served = [(str(step), str(step + 1)) for step in range(3 if kind else 4)]
    assert re.findall(r"synced step (\d+), serving (\w+);", output) == served
    assert [store.info(model, it).step for it in store.versions(model)] == [0, 1, 2, 3]
    assert follower.wait(4) == 4 and server.version() == "4"
    followed, trained = server.checksums(), AutoModelForCausalLM.from_pretrained(tmp_path)
    for weights, same in [(llama(0), False), (trained, True)]:
        with Publisher(store, model, weights, names="checkpoint") as publisher:
            follower.wait(publisher.publish().wait())
        assert (server.checksums() == followed) == same


def test_a_trainer_that_cannot_publish_is_refused_with_the_remedy(server, checkpoint, model, tmp_path):
    with pytest.raises(reshard.InvalidArgument, match="token_budget"):
        trl_async_job.make(checkpoint, server.url, model, tmp_path, token_budget=None)
    with pytest.raises(reshard.InvalidArgument, match="replicas=4"):
        reshard.trl.published(object, "policy")


def test_a_fleets_version_has_the_config_and_all_chat_templates_though_trl_gathers_it(
    server, checkpoint, model, tmp_path
):
    trainer = trl_job.make(checkpoint, server.url, model, tmp_path, "fleet")
    trainer.model.is_quantized = True
    sender = reshard.trl._FleetSender(trainer, [reshard.trl.Fleet(model, replicas=0)], None, None)
    sender.send()
    trainer.processing_class.chat_template = templates = {"default": "plain", "tool_use": "with tools"}
    for _ in range(2):
        sender.send()
        trainer.processing_class(["5 17", "5"], padding=True)
    assert sender._publishings[0].openings == 2
    sender.on_train_end()
    subprocess.run([*COMMAND, "export", model, tmp_path / "export"], check=True)
    assert AutoTokenizer.from_pretrained(tmp_path / "export").chat_template == templates
    assert AutoModelForCausalLM.from_pretrained(tmp_path / "export").dtype == torch.bfloat16
