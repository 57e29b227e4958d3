"""The config, the tokenizer and other small files, through `import`, a `Publisher` and `export`."""

import itertools
import json
import os
import random
import subprocess
import sys

import numpy as np
import peft
import pytest
import tokenizers
import torch
import transformers
from conftest import extent_sizes
from test_folders import INDEX, WHOLE, command, contents, edit_json, new_model, save_file
from torch_sync.families import assert_same, build, logits, randomised
from torch_sync.traits import publish

import reshard
from reshard.torch import Subscriber

load = transformers.AutoModelForCausalLM.from_pretrained


def succeeds(*words):
    ran = command(*words, "--json")
    assert ran.returncode == 0, ran
    return json.loads(ran.stdout)


def tokenizer():
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"?": 0, "a": 1, "b": 2}, unk_token="?"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    templates = {"default": "{{ messages }}", "tool_use": "{{ tools }}"}
    return transformers.PreTrainedTokenizerFast(tokenizer_object=words, chat_template=templates)


@pytest.mark.parametrize("family", ["tied llama", "qwen3_moe"])
def test_an_imported_folder_comes_back_and_loads(store, model, tmp_path, family):
    source, out, original = tmp_path / "source", tmp_path / "out", build(family, 1)
    original.save_pretrained(source, max_shard_size=9000)
    tokenizer().save_pretrained(source)
    (source / "empty").touch()
    (source / "LICENSE").symlink_to(__file__)
    small = {name: data for name, data in contents(source).items() if "safetensors" not in name}
    assert "additional_chat_templates/tool_use.jinja" in small

    original.save_pretrained(source / "checkpoint-500")
    for name in (".env", "optimizer.pt", "pytorch_model.bin.index.json", "adapter_config.json", "huge.log"):
        (source / name).write_text("{}")
    os.truncate(source / "huge.log", 65 << 20)
    os.mkfifo(source / "pipe")
    ran = command("import", model, source)
    assert ran.returncode == 0 and "huge.log" in ran.stderr, ran

    with store.hold(model) as held:
        assert held.files() == small and held.meta == {"safetensors": {"format": "pt"}}
    shown = succeeds("show", model)
    assert sorted(shown["files"]) == sorted(small) and len(shown["tensors"]) == len(held.info.tensors)
    assert len(succeeds("export", model, out)["files"]) == len(small) + 2
    exported = contents(out)
    assert json.loads(exported.pop(".exported-checksums.json")).keys() == {*small, WHOLE}
    assert json.loads(exported.pop(".exported-files.json")) == sorted(small)
    assert {name: data for name, data in exported.items() if name not in (WHOLE, INDEX)} == small
    assert torch.equal(logits(load(out)), logits(original))
    loaded = transformers.AutoTokenizer.from_pretrained(out)
    assert loaded.encode("b a") == [2, 1] and loaded.chat_template == tokenizer().chat_template

    worker = build(family, 2)
    Subscriber(store, model, worker, names="checkpoint").fetch()
    assert torch.equal(logits(worker), logits(original))


@pytest.mark.parametrize("family", ["tied llama", "mixtral"])
def test_a_published_model_loads_from_its_export(store, model, tmp_path, family):
    trainer = build(family, 1)
    publish(store, model, trainer, names="checkpoint", store_as=torch.bfloat16)
    succeeds("export", model, tmp_path, "--shard-size", 4000)
    loaded, report = load(tmp_path, output_loading_info=True)
    assert not any(report.values())
    assert_same(loaded.state_dict(), trainer.bfloat16().state_dict())


OWN_CODE = {
    "configuration_cool.py": """import transformers
class CoolConfig(transformers.LlamaConfig):
    pass
""",
    "modeling_cool.py": """import transformers
from .configuration_cool import CoolConfig
from .cooling import cool
class Cool(transformers.LlamaForCausalLM):
    config_class = CoolConfig
    def forward(self, *arguments, **keywords):
        return cool(super().forward(*arguments, **keywords))
""",
    "cooling.py": """def cool(result):
    result.logits = result.logits / 2
    return result
""",
}


@pytest.mark.parametrize("runs_it", [True, False])
def test_an_export_loads_as_the_class_that_was_trained(store, model, tmp_path, monkeypatch, runs_it):
    monkeypatch.setattr(transformers.dynamic_module_utils, "HF_MODULES_CACHE", str(tmp_path / "modules"))
    monkeypatch.syspath_prepend(tmp_path / "modules")
    build("tied llama", 1).save_pretrained(start := tmp_path / "start")
    for name, code in OWN_CODE.items():
        (start / name).write_text(code)
    classes = {"AutoConfig": "configuration_cool.CoolConfig", "AutoModelForCausalLM": "modeling_cool.Cool"}
    config = json.loads((start / "config.json").read_text())
    (start / "config.json").write_text(json.dumps(config | {"auto_map": classes}))
    trainer = load(start, trust_remote_code=runs_it)
    assert (type(trainer).__name__ == "Cool") == runs_it

    publish(store, model, trainer, names="checkpoint")
    succeeds("export", model, tmp_path / "out")
    loaded = load(tmp_path / "out", trust_remote_code=True)
    assert type(loaded).__name__ == type(trainer).__name__
    assert torch.equal(logits(loaded), logits(trainer))


def test_a_file_that_stays_the_same_is_stored_once(two_stores, model):
    trainer, vocabulary = build("llama", 1), random.Random(0).randbytes(8 << 20)
    with reshard.connect(two_stores.url) as store:
        files = {"tokenizer.model": vocabulary}
        with reshard.torch.Publisher(store, model, trainer, names="checkpoint", files=files) as publisher:
            for step in range(4):
                randomised(trainer)
                publisher.publish(step=step).wait()
        assert store.hold(model).files()["tokenizer.model"] == vocabulary
    assert 2 * len(vocabulary) < sum(extent_sizes(two_stores.folder).values()) < 3 * len(vocabulary)


@pytest.mark.filterwarnings("ignore::UserWarning:peft")
@pytest.mark.parametrize("how", ["import", "publish", "publish from add_adapter"])
def test_peft_loads_an_exported_adapter(store, model, tmp_path, how):
    config, trainer = peft.LoraConfig(r=2, target_modules=["q_proj", "up_proj"]), build("llama", 1)
    if how == "publish from add_adapter":
        trainer.add_adapter(config)
    else:
        trainer = peft.get_peft_model(trainer, config)
    # Two versions go to one folder, the second in place of the first.
    for _ in range(2):
        with torch.no_grad():
            for name, parameter in trainer.named_parameters():
                parameter += torch.rand_like(parameter) * ("lora" in name)
        if how == "import":
            trainer.save_pretrained(tmp_path / "source")
            succeeds("import", model, tmp_path / "source")
        else:
            publish(store, model, trainer, names="checkpoint")
        succeeds("export", model, tmp_path / "out", "--shard-size", 100)
        loaded = peft.PeftModel.from_pretrained(build("llama", 1), tmp_path / "out")
        assert torch.equal(logits(loaded), logits(trainer))

    build("llama", 1).save_pretrained(tmp_path / "base")
    ran = command("export", model, tmp_path / "base")
    assert ran.returncode == 2 and "is an adapter" in ran.stderr, ran


def test_a_config_no_longer_names_the_file_that_was_imported(store, model, tmp_path):
    original = new_model(random.Random(0))
    original.config.save_pretrained(tmp_path)
    save_file(original.state_dict(), tmp_path / "tuned.safetensors")
    edit_json(
        tmp_path / "config.json", lambda config: config.update(transformers_weights="tuned.safetensors")
    )
    succeeds("import", model, tmp_path)
    (tmp_path / "tuned.safetensors").unlink()
    succeeds("export", model, tmp_path, "--replace-config")
    assert_same(load(tmp_path).state_dict(), original.state_dict())


@pytest.mark.parametrize("name", ["../out.txt", "/tmp/out.txt", "a//b", ".bashrc", WHOLE, INDEX])
def test_a_file_must_stay_in_the_folder_and_be_no_weights(store, model, tmp_path, name):
    with pytest.raises(reshard.InvalidArgument, match="name"):
        publish(store, model, {"w": torch.ones(1)}, files={name: b"x"})
    with store.writer(model, [reshard.Shard(f".files/{name}", np.ones(1, np.uint8))]) as writer:
        writer.publish().wait()
    ran = command("export", model, tmp_path / "out")
    assert ran.returncode == 2 and name in ran.stderr and not any(tmp_path.iterdir()), ran


@pytest.mark.parametrize("shard_size", ["1500", "1MB"])
@pytest.mark.parametrize("call", ["/^rename", "/^unlink"])
def test_a_killed_export_never_leaves_one_versions_config_with_anothers_weights(
    store, model, tmp_path, call, shard_size
):
    folder, versions = tmp_path / "out", {eps: new_model(random.Random(eps)) for eps in (0.1, 0.2)}
    for eps, trainer in versions.items():
        trainer.config.rms_norm_eps = eps
        publish(store, model, trainer, names="checkpoint")
    export = ["export", model, folder, "--shard-size", shard_size, "--replace-config"]
    for when in itertools.count(1):
        succeeds(*export, "--version", 1)
        kill = ["strace", "-o", tmp_path / "trace", f"--inject={call}:signal=KILL:when={when}"]
        ran = subprocess.run([*kill, sys.executable, "-Bm", "reshard", *export], capture_output=True)
        try:
            loaded = load(folder)
        except OSError:
            assert ran.returncode
            continue
        assert_same(loaded.state_dict(), versions[loaded.config.rms_norm_eps].state_dict())
        if not ran.returncode:
            assert loaded.config.rms_norm_eps == 0.2 and when > 1
            return
