"""An engine never runs a version's own code, and must not take a version for which that matters."""

import inspect
import json
import subprocess
import sys
import tempfile
from copy import deepcopy
from functools import partial
from pathlib import Path

import peft
import pytest
import transformers
from conftest import COMMAND
from test_engine_settings import follow_the_advice

import reshard
from reshard._engines.settings import Settings
from reshard._torch.peft.adapter_files import AdapterFiles
from reshard.torch import Publisher

from .models import llama

pytestmark = pytest.mark.filterwarnings("ignore")

CONFIG = """from transformers import LlamaConfig
class OwnConfig(LlamaConfig):
    {}
"""
MODEL = """from transformers import LlamaForCausalLM
from .configuration_own import OwnConfig
from .scaling import scaled
class Own(LlamaForCausalLM):
    config_class = OwnConfig
    def forward(self, *arguments, **keywords):
        return scaled(super().forward(*arguments, **keywords), self.config)
"""
SCALING = "def scaled(result, config):\n    result.logits *= {}\n    return result\n"
CLASSES = {"AutoConfig": "configuration_own.OwnConfig", "AutoModelForCausalLM": "modeling_own.Own"}
#: No reading of the source gives this default.
GAIN = """def __init__(self, gain=max(0, 1), **kwargs):
        self.gain = gain
        super().__init__(**kwargs)"""


@pytest.fixture
def checkpoint(tmp_path, monkeypatch):
    """It makes one whose config has none of its own class's settings."""
    monkeypatch.setattr(transformers.dynamic_module_utils, "HF_MODULES_CACHE", str(tmp_path / "modules"))
    monkeypatch.syspath_prepend(tmp_path / "modules")

    def make(body="pass", factor="1"):
        (plain := llama(0)).config.auto_map = CLASSES
        plain.save_pretrained(folder := tmp_path / tmp_path.name)
        (folder / "configuration_own.py").write_text(CONFIG.format(body))
        (folder / "modeling_own.py").write_text(MODEL)
        (folder / "scaling.py").write_text(SCALING.format(factor))
        (folder / "train.py").write_text("print(config.step)")
        return folder

    yield make
    # The package would go on looking in this test's folder.
    sys.modules.pop("transformers_modules", None)


def engine_of(folder, *, runs_it=False):
    return Settings(
        transformers.AutoConfig.from_pretrained(folder, trust_remote_code=runs_it), str(folder), None
    )


def trainer_of(folder, **changes):
    config = transformers.AutoConfig.from_pretrained(folder, trust_remote_code=True)
    config = type(config).from_dict(json.loads((folder / "config.json").read_text()) | changes)
    return transformers.AutoModelForCausalLM.from_pretrained(folder, config=config, trust_remote_code=True)


def check_version(store, model, engine, trainer):
    Publisher(store, model, trainer, names="checkpoint").publish().wait()
    engine.check(store, model, store.info(model), None)


def check_import(store, model, engine, trainer):
    with tempfile.TemporaryDirectory() as saved:
        trainer.save_pretrained(saved)
        subprocess.run([*COMMAND, "import", model, saved], check=True)
    engine.check(store, model, store.info(model), None)


def check_adapter(store, model, engine, base):
    lora = peft.get_peft_model(deepcopy(base), peft.LoraConfig(target_modules=["q_proj"]))
    version = Publisher(store, model, lora, names="checkpoint").publish().wait()
    with AdapterFiles(store, f"reshard:{model}@{version}", None) as files:
        engine.check_base(files.base_config, files.path)


@pytest.fixture(params=[check_version, check_import, check_adapter])
def check(request, store, model):
    return partial(request.param, store, model)


def test_an_engine_that_runs_its_checkpoints_class_of_config_knows_the_defaults(check, checkpoint):
    engine = engine_of(folder := checkpoint(GAIN, "config.gain"), runs_it=True)
    check(engine, trainer_of(folder))
    check(engine, transformers.LlamaForCausalLM.from_pretrained(folder))
    with pytest.raises(reshard.InvalidArgument, match=r"RESHARD_ALLOW=gain=3$"):
        check(engine, trainer_of(folder, gain=3))


def test_one_that_does_not_must_be_told_them(check, checkpoint, monkeypatch):
    folder = checkpoint(GAIN, "config.gain")
    follow_the_advice(monkeypatch, partial(check, engine_of(folder), trainer_of(folder)), "ALLOW=gain=1$")


@pytest.mark.parametrize(
    ("file", "text"),
    [
        ("scaling.py", SCALING.format(2)),
        ("modeling_own.py", "from installed import Own"),
        ("scaling.py", None),
    ],
    ids=["edited", "from a package", "absent"],
)
def test_other_code_must_be_allowed_by_its_hash(check, checkpoint, monkeypatch, file, text):
    trainer = trainer_of(folder := checkpoint())
    (folder / file).write_text(text) if text else (folder / file).unlink()
    follow_the_advice(monkeypatch, partial(check, engine := engine_of(folder), trainer), f"ALLOW={file}=")
    with Path(inspect.getfile(type(trainer))).with_name(file).open("a") as code:
        code.write("GAIN = 5\n")
    with pytest.raises(reshard.InvalidArgument, match=f"its own {file}"):
        check(engine, trainer)


def test_so_must_a_class_that_the_checkpoint_does_not_name(store, model, checkpoint, monkeypatch):
    trainer = trainer_of(folder := checkpoint())
    config = json.loads((folder / "config.json").read_text())
    config["auto_map"]["AutoModelForCausalLM"] = "modeling_own.Other"
    (folder / "config.json").write_text(json.dumps(config))
    check = partial(check_version, store, model, engine_of(folder), trainer)
    follow_the_advice(monkeypatch, check, 'auto_map.AutoModelForCausalLM="modeling_own.Own"')
