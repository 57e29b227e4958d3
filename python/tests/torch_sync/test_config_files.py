"""Each version has the configs that `save_pretrained` would write at its publish."""

import json
import subprocess

import pytest
import transformers
from conftest import COMMAND

from reshard import InvalidArgument
from reshard.torch import Publisher

from .families import build, under_fsdp


def assert_exports_the_configs_of(trainer, model, folder):
    subprocess.run([*COMMAND, "export", model, folder / "export"], check=True)
    trainer.save_pretrained(folder / "saved")
    for name in ("config.json", "generation_config.json"):
        exported, saved = (json.loads((folder / it / name).read_text()) for it in ("export", "saved"))
        exported.pop("quantization_config", None)
        assert exported == saved
    transformers.AutoModelForCausalLM.from_pretrained(folder / "export")


def with_other_tokens(trainer):
    trainer.config.eos_token_id = 51
    trainer.generation_config.update(eos_token_id=[51, 2], pad_token_id=0)
    return trainer


def _publish_before_and_after(store, model, quantize):
    trainer = under_fsdp(build("llama", 1))
    with Publisher(store, model, trainer, names="checkpoint", quantize=quantize) as publisher:
        publisher.publish(step=1)
        with_other_tokens(trainer)
        publisher.publish(step=2)


@pytest.mark.parametrize("quantize", [None, "fp8-channel"])
def test_a_config_that_changes_after_the_publisher_was_made_is_followed(ranks, model, tmp_path, quantize):
    ranks.run(_publish_before_and_after, model, quantize)
    assert_exports_the_configs_of(with_other_tokens(build("llama", 1)), model, tmp_path)
    assert ("quantization_config" in (tmp_path / "export/config.json").read_text()) == bool(quantize)


def test_a_config_that_outgrows_its_file_needs_a_new_publisher(store, model):
    publisher = Publisher(store, model, trainer := build("llama", 1), names="checkpoint")
    trainer.generation_config.suppress_tokens = list(range(500))
    with pytest.raises(InvalidArgument, match=r"generation_config\.json has grown") as caught:
        publisher.publish()
    assert caught.value.code == "tensors_changed"


def test_a_setting_that_saving_drops_is_not_published(store, model, tmp_path):
    trainer = build("llama", 1)
    trainer.generation_config.update(
        cache_implementation="static", compile_config=transformers.CompileConfig()
    )
    Publisher(store, model, trainer, names="checkpoint").publish().wait()
    assert trainer.generation_config.compile_config is not None
    assert_exports_the_configs_of(trainer, model, tmp_path)
