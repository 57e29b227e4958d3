"""A cast, a merge or a pipeline's stages must leave the model what it is."""

import copy
import json
import subprocess

import every_family
import peft
import pytest
import torch
import torch.distributed as dist
import transformers
from conftest import COMMAND
from known import known_bug

from reshard import InvalidArgument
from reshard.torch import Publisher, Subscriber

from .families import TOKENS, build, logits

pytestmark = pytest.mark.filterwarnings("ignore")


def _in_f32(store, model) -> set[str]:
    return {name for name, it in store.info(model).tensors.items() if it.dtype == "f32"}


@pytest.mark.parametrize(
    ("family", "dtype"),
    [("glm4_moe", torch.bfloat16), ("deepseek_v4", torch.bfloat16), ("t5", torch.float16)],
)
def test_a_plain_dtype_spares_what_transformers_loads_in_f32(store, model, tmp_path, family, dtype):
    trainer = every_family.tiny(family).float()
    trainer.save_pretrained(tmp_path)
    worker = type(trainer).from_pretrained(tmp_path, dtype=dtype)
    Publisher(store, model, worker, names="checkpoint").publish().wait()
    assert (expected := _in_f32(store, model))

    tensors, files = every_family.as_a_dict(store, model, trainer)
    for source, options in (
        (trainer, {"names": "checkpoint"}),
        (tensors, {"files": files}),
        (lambda: iter(tensors.items()), {"files": files}),
    ):
        Publisher(store, model, source, store_as=dtype, **options).publish().wait()
        assert _in_f32(store, model) == expected
    # A worker that has cast all of its model still takes the version.
    Publisher(store, model, trainer, store_as=dtype).publish().wait()
    Subscriber(store, model, copy.deepcopy(trainer).to(dtype)).fetch()


@known_bug("store-as-locks-out-a-worker-whose-target-is-a-dict", InvalidArgument, "store_as")
def test_a_dict_in_bf16_takes_what_a_plain_dtype_has_spared(store, model):
    trainer = every_family.tiny("deepseek_v4").float()
    Publisher(store, model, trainer, store_as=torch.bfloat16).publish().wait()
    target = dict(copy.deepcopy(trainer).bfloat16().state_dict())
    with Subscriber(store, model, target, cast=True) as casting:
        version = casting.fetch()
    with Subscriber(store, model, target) as subscriber:
        assert subscriber.fetch() == version


def test_a_routers_bias_is_known_by_its_name_and_a_function_still_casts_it(store, model):
    source = {
        name: torch.ones(4) for name in ("gate.e_score_correction_bias", "router.expert_bias", "gate.bias")
    }
    Publisher(store, model, source, store_as=torch.bfloat16).publish().wait()
    assert _in_f32(store, model) == source.keys() - {"gate.bias"}
    Publisher(store, model, source, store_as=lambda _: torch.bfloat16).publish().wait()
    assert not _in_f32(store, model)


@pytest.mark.parametrize("adapted", ["lm_head", "shared"])
def test_a_merge_keeps_a_tie_in_the_config_that_the_model_computes_with(store, model, tmp_path, adapted):
    base = every_family.tiny("switch_transformers").float()
    trainer = peft.get_peft_model(
        base, peft.LoraConfig(target_modules=["q", adapted], init_lora_weights=False)
    )
    Publisher(store, model, trainer.eval(), names="checkpoint", merge_lora=True).publish().wait()
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    with torch.no_grad():
        models = type(base).from_pretrained(tmp_path), trainer
        theirs, ours = (it(input_ids=TOKENS, decoder_input_ids=TOKENS).logits for it in models)
    torch.testing.assert_close(theirs, ours, atol=1e-3, rtol=1e-3)


def _stage(folder, **settings):
    """Each rank has one of the base's blocks."""
    pipeline = transformers.distributed.DistributedConfig(pp_size=dist.get_world_size())
    base = transformers.AutoModelForCausalLM.from_pretrained(folder, distributed_config=pipeline)
    return peft.get_peft_model(base, peft.LoraConfig(init_lora_weights=False, **settings)).eval()


def _publish_stages(store, model, folder):
    trainer = _stage(folder / "base", target_modules="all-linear")
    Publisher(store, model, trainer, names="checkpoint").publish(step=1).wait()
    with torch.no_grad():
        found = trainer(input_ids=TOKENS, use_cache=False).logits

    # The last stage has a copy of the embedding for its head, and the first doesn't know of the tie.
    merged = _stage(
        folder / "base", target_modules=["q_proj", *["embed_tokens"] * (dist.get_rank() in (0, 7))]
    )
    for name, it in merged.named_parameters():
        if "lora_embedding" in name:
            torch.nn.init.ones_(it)
    Publisher(store, f"{model}-merged", merged, names="checkpoint", merge_lora=True).publish(step=1).wait()

    unlike = _stage(folder / "base", target_modules=["q_proj"], lora_alpha=8 + (dist.get_rank() == 3))
    with pytest.raises(InvalidArgument, match="adapters have lora_alpha=8 and 9"):
        Publisher(store, f"{model}-unlike", unlike, names="checkpoint")
    return found.tolist()


def test_a_pipelines_files_describe_all_of_its_stages(ranks, model, tmp_path):
    (base := build("tied llama", 0, num_hidden_layers=8)).save_pretrained(tmp_path / "base")
    found = torch.tensor(ranks.run(_publish_stages, model, tmp_path)[0])
    for name, folder in ((model, "adapter"), (f"{model}-merged", "merged")):
        subprocess.run([*COMMAND, "export", name, tmp_path / folder], check=True)
    worker = peft.PeftModel.from_pretrained(base, tmp_path / "adapter").eval()
    torch.testing.assert_close(logits(worker), found, atol=1e-3, rtol=1e-3)
    assert json.loads((tmp_path / "merged/config.json").read_text())["tie_word_embeddings"] is False


@pytest.mark.parametrize(
    ("changes", "is_named"),
    [
        ({"use_cache": False, "attention_dropout": 0.1, "pad_token_id": 3}, True),
        ({"num_hidden_layers": 1}, False),
        ({"rope_parameters": {"rope_type": "default", "rope_theta": 1e6}}, False),
    ],
)
def test_an_adapter_names_no_checkpoint_that_computes_otherwise(store, model, tmp_path, changes, is_named):
    build("llama", 0).save_pretrained(tmp_path)
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, **changes)
    Publisher(store, model, peft.get_peft_model(base, peft.LoraConfig()), names="checkpoint").publish().wait()
    with store.hold(model) as held:
        name = json.loads(held.files()["adapter_config.json"])["base_model_name_or_path"]
    assert name == (str(tmp_path) if is_named else "<changed in training>")
