"""An engine never runs a version's own code, and must not take a version for which that matters."""

import json
import shutil
import subprocess
import sys
from copy import deepcopy
from unittest import mock

import peft
import pytest
import transformers
from conftest import COMMAND
from known import known_bug

import reshard
from reshard._engines.settings import Settings
from reshard._info import file_size
from reshard._torch.hf import own_defaults as _own_defaults
from reshard._torch.peft.adapter_files import AdapterFiles
from reshard.torch import Publisher

from .models import llama

pytestmark = pytest.mark.filterwarnings("ignore")

CONFIG = """from dataclasses import field
from math import e
from transformers import LlamaConfig
class OwnConfig(LlamaConfig):
    {}
"""
MODEL = """from transformers import LlamaForCausalLM
from .configuration_own import OwnConfig
from .scaling import scaled
class Own(LlamaForCausalLM):
    config_class = OwnConfig
    def __init__(self, config):
        # A step of the model has a label.
        config.heads_size = config.hidden_size
        super().__init__(config)
    def forward(self, *arguments, **keywords):
        return scaled(super().forward(*arguments, **keywords), self.config)
"""
SCALING = "def scaled(result, config):\n    result.logits *= {}\n    return result\n"
CLASSES = {"AutoConfig": "configuration_own.OwnConfig", "AutoModelForCausalLM": "modeling_own.Own"}
INIT = "def __init__(self, {}**kwargs):\n        {}\n        super().__init__(**kwargs)".format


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


def check(engine, store, model, trainer):
    Publisher(store, model, trainer, names="checkpoint").publish().wait()
    engine.check(store, model, store.info(model), None)


@pytest.mark.parametrize(
    ("body", "factor", "change"),
    [
        (INIT("gain=1, ", "self.gain = gain"), "config.gain", {"gain": 3}),
        (INIT("width=1, ", "self.width, self.gain = width, 1 / width"), "config.gain", {"width": 0.5}),
        (INIT("width=1, ", "self.gain = 1 / width"), "config.gain", {"width": 0.5}),
        (
            INIT("head=None, ", "self.head = head or {'gain': 1}"),
            "config.head['gain']",
            {"head": {"gain": 2}},
        ),
        (
            INIT("head=(), ", "self.head = dict(a=1, b=1) | dict(head)"),
            "max(config.head.values())",
            {"head": {"b": 2}},
        ),
        (INIT("", "self.gain = kwargs.pop('gain') if 'gain' in kwargs else 1"), "config.gain", {"gain": 2}),
        (INIT("gain=max(0, 1), ", "self.gain = gain"), "config.gain", {"gain": 2}),
        (INIT("gain=e / e, ", "self.gain = gain"), "getattr(config, 'gain', 2)", {"gain": 2}),
        (INIT("cap=float('inf'), ", "self.cap = cap"), "min(1, config.cap)", {"cap": 0.5}),
        ("gains: list = field(default_factory=lambda: [1, 1])", "config.gains[0]", {"gains": [2, 1]}),
        ("pass", "config.to_dict().get('gain', 1)", {"gain": 2}),
        ("pass", "(lambda gain=1, **_: gain)(**config.to_dict())", {"gain": 2}),
        *(
            (INIT("head_config=(), ", "self.head_config = dict(head_config)"), it, {"head_config": {"a": 2}})
            for it in ["(lambda a=1: a)(**dict(config.head_config))", "1 + len(dict(**config.head_config))"]
        ),
    ],
)
def test_a_setting_counts_unless_it_is_at_its_classs_default(store, model, checkpoint, body, factor, change):
    folder = checkpoint(body, factor)
    for engine in (engine_of(folder), engine_of(folder, runs_it=True)):
        check(engine, store, model, trainer_of(folder, step=7, label="ours"))
        with pytest.raises(reshard.InvalidArgument, match=r"of another model.*config\.json has"):
            check(engine, store, model, trainer_of(folder, **change))


def test_so_does_one_that_the_trainer_changes_or_drops_between_two_publishes(store, model, checkpoint):
    folder = checkpoint(INIT("gain=1, ", "self.gain = gain"), "config.gain * vars(config).get('boost', 1)")
    (folder / "config.json").write_text(
        json.dumps(json.loads((folder / "config.json").read_text()) | {"boost": 2})
    )
    engine, publisher = (
        engine_of(folder),
        Publisher(store, model, trainer := trainer_of(folder), names="checkpoint"),
    )

    def publish():
        engine.check(store, model, store.info(model, publisher.publish().wait()), None)

    trainer.config.gain = 3
    with pytest.raises(reshard.InvalidArgument, match="gain=3"):
        publish()
    trainer.config.gain = 1
    publish()
    del trainer.config.boost
    with pytest.raises(reshard.InvalidArgument, match="boost=None"):
        publish()


def test_the_engines_checkpoint_must_have_the_versions_code(store, model, checkpoint, tmp_path):
    trainer = trainer_of(folder := checkpoint(INIT("gain=3, ", "self.gain = gain"), "config.gain"))
    llama(0).save_pretrained(plain := tmp_path / "plain")
    with pytest.raises(
        reshard.InvalidArgument, match=r"of another model.*its own configuration_own\.OwnConfig"
    ):
        check(engine_of(plain), store, model, trainer)

    # An engine with built-in code takes no code from the hub.
    shutil.copy(folder / "config.json", plain)
    check(engine_of(plain), store, model, trainer)

    (folder / "scaling.py").write_text(SCALING.format(1))
    with pytest.raises(reshard.InvalidArgument, match=r"of another model.*its own scaling\.py"):
        check(engine_of(folder), store, model, trainer)


def test_a_trainer_may_use_built_in_code_for_the_engines_checkpoint(store, model, checkpoint):
    folder = checkpoint(INIT("gain=max(0, 1), ", "self.gain = gain"), "config.gain")
    for engine in (engine_of(folder), engine_of(folder, runs_it=True)):
        check(engine, store, model, transformers.LlamaForCausalLM.from_pretrained(folder))


@pytest.mark.parametrize("line", [".layers import Own", ".layers import Inner as Own", "{} import Own"])
def test_a_checkpoints_file_may_import_its_class(store, model, checkpoint, tmp_path, monkeypatch, line):
    folder = checkpoint()
    (folder / "layers.py").write_text(MODEL.replace("Own(", "Inner(") if "Inner" in line else MODEL)
    if "{}" in line:
        shutil.copytree(folder, tmp_path / "site" / (package := f"installed_{tmp_path.name}"))
        monkeypatch.syspath_prepend(tmp_path / "site")
        line = line.format(f"{package}.modeling_own")
        (folder / "configuration_own.py").write_text(f"from {package}.configuration_own import OwnConfig")
    (folder / "modeling_own.py").write_text(f"from {line}")
    check(engine_of(folder), store, model, trainer := trainer_of(folder))

    (folder / "modeling_own.py").write_text("from .other import Own")
    (folder / "other.py").write_text(MODEL)
    with pytest.raises(reshard.InvalidArgument, match="computes with its own"):
        check(engine_of(folder), store, model, trainer)


def test_an_entry_of_the_checkpoints_auto_map_may_name_a_file_that_imports(store, model, checkpoint):
    config = json.loads((path := (folder := checkpoint()) / "config.json").read_text())
    path.write_text(json.dumps(config | {"auto_map": CLASSES | {"AutoModel": "modeling_own.Backbone"}}))
    (folder / "backbone.py").write_text("class Backbone: pass")
    (folder / "modeling_own.py").write_text(f"from .backbone import Backbone\n{MODEL}")
    check(engine_of(folder), store, model, trainer := trainer_of(folder))

    (folder / "backbone.py").write_text("class Backbone: gain = 2")
    with pytest.raises(reshard.InvalidArgument, match=r"its own backbone\.py"):
        check(engine_of(folder), store, model, trainer)


def test_a_setting_counts_if_it_is_passed_to_another_file_as_a_keyword(store, model, checkpoint):
    folder = checkpoint(factor="factor(**config.to_dict())")
    (folder / "layers.py").write_text("def factor(gain=1, **_): return gain")
    (path := folder / "scaling.py").write_text(f"from .layers import factor\n{path.read_text()}")
    check(engine_of(folder), store, model, trainer_of(folder, label="ours"))
    with pytest.raises(reshard.InvalidArgument, match="gain=3"):
        check(engine_of(folder), store, model, trainer_of(folder, gain=3))


def check_adapter(engine, store, model, base):
    lora = peft.get_peft_model(base, peft.LoraConfig(target_modules=["q_proj"]))
    version = Publisher(store, model, lora, names="checkpoint").publish().wait()
    with AdapterFiles(store, f"reshard:{model}@{version}", None) as files:
        # An adapter brings no code, so an engine could not tell whose defaults these are.
        assert file_size(files.info, _own_defaults.OWN_DEFAULTS) is None
        engine.check_base(files.base_config, files.path)


def test_an_adapters_base_must_have_the_default_of_the_engines_code(store, model, checkpoint):
    base = trainer_of(folder := checkpoint(INIT("gain=3, ", "self.gain = gain"), "config.gain"))
    check_adapter(engine_of(folder), store, model, deepcopy(base))
    (folder / "configuration_own.py").write_text(CONFIG.format(INIT("gain=1, ", "self.gain = gain")))
    with pytest.raises(reshard.InvalidArgument, match="gain=3"):
        check_adapter(engine_of(folder), store, model, base)


@known_bug("adapter-of-code-with-another-default-passes", certain=True)
def test_an_adapters_base_may_have_a_default_that_its_class_works_out(store, model, checkpoint):
    folder = checkpoint(INIT("gain=max(0, 1), ", "self.gain = gain"), "config.gain")
    check_adapter(engine_of(folder), store, model, trainer_of(folder))


def test_but_no_other_value_for_such_a_setting(store, model, checkpoint):
    folder = checkpoint(INIT("gain=max(0, 1), ", "self.gain = gain"), "config.gain")
    with pytest.raises(reshard.InvalidArgument, match="gain=3"):
        check_adapter(engine_of(folder), store, model, trainer_of(folder, gain=3))


def test_a_name_that_the_code_never_reads_from_a_config_is_a_label(store, model, checkpoint):
    folder = checkpoint(INIT("", "self.note = max(0, 1)"), "(lambda self, seq_len=0: 1 or self.window)(0)")
    trainer = trainer_of(folder)
    trainer.config.update({"seq_len": 2048, "window": 3, "note": 2})
    check(engine_of(folder), store, model, trainer)


def test_a_table_in_a_config_is_not_tried_entry_by_entry(checkpoint):
    config = trainer_of(checkpoint(), tag2id={f"tag{it}": it for it in range(300)}).config
    with mock.patch.object(_own_defaults, "_made", wraps=_own_defaults._made) as made:
        _own_defaults.own_defaults(config)
    assert 0 < made.call_count < 100


def test_a_setting_that_its_class_sets_counts_though_the_model_may_write_it(store, model, checkpoint):
    folder = checkpoint(INIT("", "self.gain = 1"), "config.gain; config.gain = config.gain")
    (trainer := trainer_of(folder)).config.gain = 3
    with pytest.raises(reshard.InvalidArgument, match="gain=3"):
        check(engine_of(folder), store, model, trainer)


@known_bug("engine-refuses-its-own-checkpoints-code", certain=True)
def test_a_class_from_a_package_is_not_any_class_of_that_name(store, model, checkpoint):
    trainer = trainer_of(folder := checkpoint())
    (folder / "modeling_own.py").write_text("from installed import Own")
    with pytest.raises(reshard.InvalidArgument, match="computes with its own"):
        check(engine_of(folder), store, model, trainer)


@known_bug("engine-refuses-its-own-checkpoints-code", certain=True)
@pytest.mark.parametrize("has_code", [True, False])
def test_a_checkpoints_file_may_rename_its_class(store, model, checkpoint, has_code):
    folder = checkpoint()
    (folder / "layers.py").write_text(MODEL.replace("Own(", "Inner("))
    renaming = "\nOwn = Inner" if has_code else " as Own"
    (folder / "modeling_own.py").write_text(f"from .layers import Inner{renaming}")
    trainer = trainer_of(folder)
    for file in () if has_code else list(folder.glob("*.py")):
        file.unlink()
    check(engine_of(folder), store, model, trainer)


@known_bug("own-defaults-is-quadratic", certain=True)
def test_small_tables_are_not_tried_entry_by_entry(checkpoint):
    tables = {name: {f"tag{it}": it for it in range(50)} for name in ("first", "second", "third")}
    config = trainer_of(checkpoint(), **tables).config
    with mock.patch.object(_own_defaults, "_made", wraps=_own_defaults._made) as made:
        _own_defaults.own_defaults(config)
    assert made.call_count < 100


def check_import(engine_folder, store, model, saved):
    subprocess.run([*COMMAND, "import", model, saved], check=True)
    engine_of(engine_folder).check(store, model, store.info(model), None)


@pytest.mark.parametrize(("default", "starts_from_it"), [("1", False), ("max(0, 1)", True)])
def test_an_import_passes_if_the_engine_can_know_its_default(
    store, model, checkpoint, tmp_path, default, starts_from_it
):
    folder = checkpoint(INIT(f"gain={default}, ", "self.gain = gain"), "config.gain")
    trainer_of(folder).save_pretrained(saved := tmp_path / "saved")
    check_import(saved if starts_from_it else folder, store, model, saved)


@known_bug("import-with-a-computed-default-is-refused", certain=True)
def test_an_import_may_have_a_default_that_its_class_works_out(store, model, checkpoint, tmp_path):
    folder = checkpoint(INIT("gain=max(0, 1), ", "self.gain = gain"), "config.gain")
    trainer_of(folder).save_pretrained(saved := tmp_path / "saved")
    check_import(folder, store, model, saved)
