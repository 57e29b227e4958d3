"""`reshard import` and `reshard export` against `from_pretrained`, on folders drawn from seeds.

`RESHARD_FOLDER_SEEDS=100:2000` runs other seeds.
"""

import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from transformers import LlamaConfig, LlamaForCausalLM

import reshard

RECEIPT = ".exported-checksums.json"
SEEDS = range(*map(int, os.environ.get("RESHARD_FOLDER_SEEDS", "0:30").split(":")))
WHOLE, INDEX = "model.safetensors", "model.safetensors.index.json"
SIZES = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}


def command(*words):
    return subprocess.run([sys.executable, "-m", "reshard", *map(str, words)], capture_output=True, text=True)


def new_model(rng):
    model = LlamaForCausalLM(LlamaConfig(vocab_size=16, **SIZES))
    generator = torch.Generator().manual_seed(rng.getrandbits(32))
    for tensor in model.state_dict().values():
        tensor.normal_(generator=generator)
    return model


def edit_json(path, edit):
    contents = json.loads(path.read_text())
    edit(contents)
    path.write_text(json.dumps(contents))


def save_whole(folder, rng):
    new_model(rng).save_pretrained(folder)


def save_shards(folder, rng):
    new_model(rng).save_pretrained(folder, max_shard_size=rng.choice([600, 1500]))


def copy_in_whole(folder, rng):
    save_file(new_model(rng).state_dict(), folder / WHOLE)


def save_variant(folder, rng):
    new_model(rng).save_pretrained(folder, variant="fp16", max_shard_size=rng.choice([1500, 10**6]))


def save_consolidated(folder, rng):
    renamed = {f"other.{name}": tensor for name, tensor in new_model(rng).state_dict().items()}
    save_file(renamed, folder / "consolidated.safetensors")


def save_pickle(folder, rng):
    torch.save(new_model(rng).state_dict(), folder / "pytorch_model.bin")


def name_in_config(folder, rng):
    (folder / "tuned").mkdir(exist_ok=True)
    save_file(new_model(rng).state_dict(), folder / "tuned/weights.safetensors")
    name = rng.choice(["tuned/weights.safetensors", INDEX, WHOLE])
    edit_json(folder / "config.json", lambda config: config.update(transformers_weights=name))


def override_tensors(folder, rng):
    """Point the index at a patch, whose name sorts before or after the shards that it reuses."""
    if not (folder / INDEX).exists():
        save_shards(folder, rng)
    patch = dict(rng.sample(sorted(new_model(rng).state_dict().items()), 3))
    file = rng.choice(["finetuned", "model-patch", "model", "patch", "Z"]) + ".1.safetensors"
    save_file(patch, folder / file)
    listed = list(patch)[: rng.randint(1, 3)]
    edit_json(folder / INDEX, lambda index: index["weight_map"].update(dict.fromkeys(listed, file)))


def unlist_tensor(folder, rng):
    if (folder / INDEX).exists():
        edit_json(folder / INDEX, lambda index: index["weight_map"].popitem())


def lose_file(folder, rng):
    if files := sorted(folder.glob("model*")):
        rng.choice(files).unlink()


def link_to_blob(folder, rng):
    if files := sorted(folder.glob("*.safetensors")):
        file = rng.choice(files)
        file.symlink_to(file.rename(folder.parent / f"blob-{rng.getrandbits(64):x}"))


def export_other(folder, rng):
    state = new_model(rng).state_dict()
    name = f"other-{rng.getrandbits(64):x}-{os.getpid()}"
    with reshard.connect() as store:
        publish(store, name, state)
    size = rng.choice([600, 10**6])
    assert command("export", name, folder, "--overwrite", "--shard-size", size).returncode in (0, 2)


SAVES = [save_whole, save_shards, save_shards, override_tensors, save_variant, save_pickle]
CHANGES = [*SAVES, copy_in_whole, save_consolidated, name_in_config, override_tensors, unlist_tensor]
CHANGES += [lose_file, link_to_blob, export_other]


def draw_folder(folder, rng):
    """Give a folder a history of saves and edits, and return that."""
    LlamaConfig(vocab_size=16, **SIZES).save_pretrained(folder)
    history = [rng.choice(SAVES), *rng.choices(CHANGES, k=rng.randint(0, 4))]
    for change in history:
        change(folder, rng)
    return [change.__name__ for change in history]


def from_pretrained(folder):
    """The weights that transformers loads, or None if it fails or has to make some up."""
    try:
        model, report = LlamaForCausalLM.from_pretrained(folder, output_loading_info=True)
    except (OSError, ValueError):
        return None
    return None if report["missing_keys"] else {name: it.clone() for name, it in model.state_dict().items()}


def publish(store, model, state):
    with store.writer(model, [reshard.Shard(name, tensor) for name, tensor in state.items()]) as writer:
        writer.publish().wait()


def stored(store, model):
    return {name: torch.from_numpy(store.get(model, name)) for name in store.info(model).tensors}


def assert_same(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("seed", SEEDS)
def test_import_takes_what_transformers_loads(store, model, tmp_path, seed):
    folder = tmp_path / "folder"
    print(draw_folder(folder, random.Random(seed)))
    expected, ran = from_pretrained(folder), command("import", model, folder)
    configured = json.loads((folder / "config.json").read_text()).get("transformers_weights")
    has_default = configured or (folder / WHOLE).exists() or (folder / INDEX).exists()

    if ran.returncode:
        assert ran.returncode == 2 and str(folder) in ran.stderr and store.latest(model) is None, ran
        # The one folder that transformers loads and import refuses is the one whose weights are a pickle.
        assert expected is None or (not has_default and "pytorch_model.bin" in ran.stderr), ran
    elif expected is not None:
        assert_same(stored(store, model), expected)
    else:
        # transformers has no whole model here, so the import must be the folder's only checkpoint, or as
        # much of one as its index lists.
        files = sorted(folder.glob("*.safetensors"))
        if has_default:
            listed = json.loads((folder / INDEX).read_text())["weight_map"].values()
            files = [folder / name for name in sorted(set(listed))]
        found = {name: it for file in files for name, it in load_file(file).items()}
        assert_same(stored(store, model), found)


@pytest.mark.parametrize("seed", SEEDS)
def test_transformers_loads_what_was_exported(store, model, tmp_path, seed):
    folder, rng = tmp_path / "folder", random.Random(f"export {seed}")
    print(draw_folder(folder, rng))
    state, before = new_model(rng).state_dict(), contents(folder)
    publish(store, model, state)
    indexed = set(json.loads(before.get(INDEX, '{"weight_map": {}}'))["weight_map"].values())
    configured = json.loads(before["config.json"]).get("transformers_weights")
    shard_size = rng.choice([600, 1500, 10**6])
    is_whole = shard_size == 10**6
    export = "export", model, folder, "--shard-size", shard_size, "--json"
    if RECEIPT not in before and before.keys() & {WHOLE, *indexed}:
        assert command(*export).returncode == 2 and contents(folder) == before
    ran = command(*export, "--overwrite")

    obstacles = {
        "consolidated.safetensors": "consolidated.safetensors" in before,
        "config.json": configured not in (None, INDEX, WHOLE if is_whole else INDEX),
    }
    if any(obstacles.values()):
        assert ran.returncode == 2 and any(name in ran.stderr for name in obstacles if obstacles[name]), ran
        assert contents(folder) == before
        return
    assert ran.returncode == 0, ran
    assert_same(from_pretrained(folder), state)
    written = {Path(file).name for file in json.loads(ran.stdout)["files"]}
    others = {name: data for name, data in contents(folder).items() if name not in {*written, RECEIPT}}
    assert others == {
        name: it for name, it in before.items() if name not in {*written, *indexed, WHOLE, RECEIPT}
    }
    for name in written - {INDEX}:
        with safe_open(folder / name, "pt") as file:
            assert file.metadata() == {"format": "pt"}


@pytest.mark.parametrize(
    "files",
    [
        ["consolidated.safetensors", "model.fp16.safetensors"],
        ["consolidated.safetensors", "model-00001-of-00001.safetensors"],
        ["model-00001-of-00001.safetensors", "model-00001-of-00001.fp16.safetensors"],
        ["adapter_model.safetensors", "weights.safetensors"],
        ["pytorch_model.bin", "model.fp16.safetensors"],
    ],
)
def test_an_ambiguous_folder_is_refused_with_its_files(store, model, tmp_path, files):
    for file in files:
        save_file({file: torch.ones(1)}, tmp_path / file)
    ran = command("import", model, tmp_path)
    assert ran.returncode == 2 and all(file in ran.stderr for file in files), ran


def test_an_adapter_is_imported_alone_and_never_hides_behind_a_model(store, model, tmp_path):
    adapter = {"lora_A.weight": torch.ones(2)}
    save_file(adapter, tmp_path / "adapter_model.safetensors")
    (tmp_path / "adapter_config.json").write_text("{}")
    assert command("import", model, tmp_path).returncode == 0
    assert_same(stored(store, model), adapter)
    publish(store, model, new_model(random.Random(0)).state_dict())
    ran = command("export", model, tmp_path)
    assert ran.returncode == 2 and "adapter_config.json" in ran.stderr, ran

    save_whole(tmp_path, random.Random(0))
    ran = command("import", model, tmp_path)
    assert ran.returncode == 2 and "adapter_model.safetensors" in ran.stderr and WHOLE in ran.stderr, ran


def test_a_config_need_not_be_strict_json(store, model, tmp_path):
    save_whole(tmp_path, random.Random(0))
    edit_json(tmp_path / "config.json", lambda config: config.update(limit=float("inf")))
    assert command("import", model, tmp_path).returncode == 0


def test_transformers_refuses_an_unfinished_export_though_an_old_pickle_is_there(store, model, tmp_path):
    folder, rng = tmp_path / "folder", random.Random(0)
    save_shards(folder, rng)
    save_pickle(folder, rng)
    publish(store, model, new_model(rng).state_dict())
    kill = ["strace", "-o", tmp_path / "trace", "--inject=/^rename:signal=KILL:when=4"]
    export = "export", model, folder, "--overwrite", "--shard-size", "600"
    subprocess.run([*kill, sys.executable, "-Bm", "reshard", *export])
    with pytest.raises(OSError, match="unfinished"):
        LlamaForCausalLM.from_pretrained(folder)


def test_python_takes_a_byte_order_mark_and_refuses_an_empty_variable(cluster, monkeypatch):
    reshard.connect(f"\ufeff{cluster.url}\r\n").close()
    monkeypatch.setenv("RESHARD_URL", "")
    with pytest.raises(reshard.InvalidArgument, match=r"\$RESHARD_URL is empty"):
        reshard.connect()
