"""Which layers of transformers' models are quantised. Other sweeps need vLLM's packages."""

import json
import subprocess

import every_family
import pytest
import torch
import torch.distributed as dist
import transformers
from conftest import COMMAND
from safetensors.torch import load_file
from transformers.quantizers.quantizers_utils import should_convert_module

from reshard import InvalidArgument
from reshard._torch.quantising.loadable import LOADED_AS_LLAMA
from reshard._torch.quantising.scheme import PRESETS, Patterns
from reshard.torch import Publisher

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("part", range(every_family.PARTS))
def test_each_familys_export_loads_or_its_publish_is_refused(store, model, tmp_path, part):
    every_family.assert_exports_load(store, model, tmp_path / "export", part, ["fp8-block"], LOADED_AS_LLAMA)


@pytest.mark.parametrize("family", ["gpt_oss", "deepseek_v4", "lara_mini"])
def test_a_given_config_spares_stacks_heads_and_weights_that_loading_cuts(store, model, tmp_path, family):
    trainer, config = every_family.tiny(family), transformers.FineGrainedFP8Config()
    Publisher(store, model, trainer, names="checkpoint", quantize=config).publish().wait()
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    assert 0 < max(every_family.errors(trainer, tmp_path).values()) < every_family.MAX_ERROR


@pytest.mark.parametrize(
    ("family", "plain", "dtype"),
    [
        ("qwen3_vl_moe", "visual", "f8_e4m3"),
        ("qwen3_vl_moe", "experts", "bf16"),
        ("gpt_oss", "lm_head", "bf16"),
    ],
)
def test_a_checkpoints_list_decides_about_stacks_whose_inputs_are_last(store, model, family, plain, dtype):
    config = {"quant_method": "fp8", "weight_block_size": [128, 128], "ignored_layers": [plain]}
    Publisher(store, model, every_family.tiny(family), names="checkpoint", quantize=config).publish().wait()
    stacks = [it for name, it in store.info(model).tensors.items() if name.endswith("_proj")]
    assert {it.dtype for it in stacks} == {dtype}


@pytest.mark.parametrize("form", [lambda it: it, dict])
def test_transformers_opens_an_export_whose_config_leaves_stacks_unlisted(store, model, tmp_path, form):
    trainer = every_family.tiny("qwen3_vl_moe")
    config = form(transformers.FineGrainedFP8Config(modules_to_not_convert=["model.visual"]))
    Publisher(store, model, trainer, names="checkpoint", quantize=config).publish().wait()
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    assert max(every_family.errors(trainer, tmp_path).values()) < every_family.MAX_ERROR


@pytest.fixture
def stacked(store, model):
    trainer = every_family.tiny("qwen3_vl_moe")
    config = dict(transformers.FineGrainedFP8Config(modules_to_not_convert=["model.visual"]))
    Publisher(store, model, trainer, names="checkpoint", quantize=config).publish().wait()
    return trainer


def test_it_opens_one_of_stacks_that_were_imported_as_stored(stacked, model, tmp_path):
    subprocess.run([*COMMAND, "export", model, tmp_path, "--as-stored"], check=True)
    subprocess.run([*COMMAND, "import", model, tmp_path], check=True)
    subprocess.run([*COMMAND, "export", model, tmp_path, "--replace-config"], check=True)
    assert max(every_family.errors(stacked, tmp_path).values()) < every_family.MAX_ERROR
    assert not list(tmp_path.glob("*stacks*"))


def test_one_file_has_stacks_only_as_stored(stacked, model, tmp_path):
    command = [*COMMAND, "export", model, file := tmp_path / "model.safetensors"]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode and "export to a folder" in refused.stderr and not list(tmp_path.iterdir())
    subprocess.run([*command, "--as-stored"], check=True)
    assert {it.dtype for name, it in load_file(file).items() if name.endswith("_proj")} == {
        torch.float8_e4m3fn
    }


@pytest.mark.parametrize("target", ["folder", "one.safetensors"])
def test_stacks_that_were_quantised_elsewhere_are_exported_only_as_stored(stacked, model, tmp_path, target):
    subprocess.run([*COMMAND, "export", model, original := tmp_path / "original", "--as-stored"], check=True)
    (original / "reshard_fp8_stacks.json").unlink()
    subprocess.run([*COMMAND, "import", model, original], check=True)
    command = [*COMMAND, "export", model, exported := tmp_path / target]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode and "add --as-stored" in refused.stderr and not exported.exists()
    subprocess.run([*command, "--as-stored"], check=True)
    weights = exported / "model.safetensors" if exported.is_dir() else exported
    assert weights.read_bytes() == (original / "model.safetensors").read_bytes()


@pytest.mark.parametrize(
    ("scales", "is_refused"),
    [("experts.up_scale", True), ("experts.up.scale", True), ("experts.scales", True), ("norm.scale", False)],
)
def test_a_stack_is_any_that_has_scales_in_its_module(store, model, tmp_path, scales, is_refused):
    source = {"experts.up": torch.ones(2, 4, 4).to(torch.float8_e4m3fn), scales: torch.ones(2)}
    Publisher(store, model, source).publish().wait()
    assert bool(subprocess.run([*COMMAND, "export", model, tmp_path]).returncode) == is_refused


@pytest.mark.parametrize(
    ("preset", "shape", "block"),
    [
        # An export reads this one in pieces that begin inside blocks.
        ("fp8-block", (2, 3000, 3000), (128, 128)),
        ("fp8-channel", (3, 70, 50), (1, 50)),
        ("mxfp8", (3, 70, 96), (1, 32)),
    ],
)
def test_an_export_has_a_stacks_values_unless_it_is_as_stored(store, model, tmp_path, preset, shape, block):
    name, files = "layers.0.mlp.experts.down_proj", {"config.json": '{"model_type": "any"}'}
    key = "ignored_layers" if preset == "fp8-block" else "ignore"
    source = {name: torch.randn(shape) * torch.rand(shape) ** 8, "layers.0.o_proj.weight": torch.ones(32, 32)}
    Publisher(
        store, model, source, quantize=PRESETS[preset] | {key: ["visual"]}, files=files
    ).publish().wait()

    def exported(folder, *options):
        subprocess.run([*COMMAND, "export", model, folder, *options], check=True)
        assert len(list(folder.glob("*stacks*"))) == len(options)
        config = json.loads((folder / "config.json").read_text())["quantization_config"]
        assert ("layers.0.mlp.experts" in config[key]) == (not options)
        return load_file(folder / "model.safetensors")

    plain, stored = exported(tmp_path / "plain"), exported(tmp_path / "stored", "--as-stored")
    (scales,) = (stored[it] for it in stored.keys() - plain.keys())
    scales = scales if scales.is_floating_point() else (scales.float() - 127).exp2()
    scales = scales.repeat_interleave(block[0], 1).repeat_interleave(block[1], 2)[:, : shape[1], : shape[2]]
    assert stored[name].dtype == plain["layers.0.o_proj.weight"].dtype == torch.float8_e4m3fn
    assert torch.equal(plain[name], (stored[name].float() * scales).bfloat16())


@pytest.mark.parametrize(("family", "tower"), [("qwen3_vl", "visual"), ("pi0", "vision_tower")])
def test_a_preset_leaves_a_tower_plain_and_lists_it_by_one_word(store, model, tmp_path, family, tower):
    trainer = every_family.tiny(family)
    Publisher(store, model, trainer, names="checkpoint", quantize="fp8-block").publish().wait()
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    assert 0 < max(every_family.errors(trainer, tmp_path).values()) < every_family.MAX_ERROR
    assert {it.dtype for name, it in store.info(model).tensors.items() if tower in name} == {"bf16"}
    config = json.loads((tmp_path / "config.json").read_text())["quantization_config"]
    assert tower in config["modules_to_not_convert"]


def _publish_a_llama(store, model, quantize):
    """Only the first rank has a config, and so knows the family."""
    source = {f"model.layers.{dist.get_rank()}.mlp.down_proj.weight": torch.ones(128, 256)}
    files = {"config.json": '{"model_type": "llama"}'}
    Publisher(store, model, source, quantize=quantize, files=files).publish(step=1).wait()


@pytest.mark.parametrize(
    ("quantize", "scales"), [("fp8-block", "weight_scale"), (PRESETS["fp8-block"], "weight_scale_inv")]
)
def test_only_a_preset_gives_llamas_scales_the_name_that_sglang_reads(ranks, store, model, quantize, scales):
    ranks.run(_publish_a_llama, model, quantize)
    found = {
        (name.split(".")[-1], it.shape) for name, it in store.info(model).tensors.items() if "mlp" in name
    }
    assert found == {("weight", (128, 256)), (scales, (1, 2))}


def test_a_llama_whose_scales_sglang_would_drop_is_exported_plain(store, model, tmp_path):
    name, files = "model.layers.0.mlp.down_proj.weight", {"config.json": '{"model_type": "llama"}'}
    # An export reads it in pieces that begin inside blocks.
    source = {name: torch.randn(6000, 3000) * torch.rand(6000, 3000) ** 8}
    Publisher(store, model, source, quantize=PRESETS["fp8-block"], files=files).publish().wait()
    for folder, options in (("plain", []), ("stored", ["--as-stored"])):
        subprocess.run([*COMMAND, "export", model, tmp_path / folder, *options], check=True)
        config = json.loads((tmp_path / folder / "config.json").read_text())
        assert ("quantization_config" in config) == bool(options)

    plain, stored = (load_file(tmp_path / it / "model.safetensors") for it in ("plain", "stored"))
    scales = stored[name + "_scale_inv"].repeat_interleave(128, 0).repeat_interleave(128, 1)[:6000, :3000]
    assert list(plain) == [name]
    assert torch.equal(plain[name], (stored[name].float() * scales).bfloat16())


def test_an_unknown_familys_dict_with_towers_needs_a_config_that_lists_them(store, model):
    trainer = every_family.tiny("qwen3_vl")
    config = json.dumps(trainer.config.to_dict() | {"model_type": "unknown"})
    source, files = dict(trainer.named_parameters()), {"config.json": config}
    one_tower = {name: it for name, it in source.items() if "deepstack" not in name}
    for tensors in (source, one_tower):
        with pytest.raises(InvalidArgument, match=r"model\.visual\.blocks.* lists the towers"):
            Publisher(store, model, tensors, quantize="fp8-block", files=files)
    text = {name: it for name, it in source.items() if "visual" not in name}
    listing = PRESETS["fp8-block"] | {"modules_to_not_convert": ["visual"]}
    for tensors, quantize in ((source, listing), (text, "fp8-block")):
        Publisher(store, model, tensors, quantize=quantize, files=files).publish().wait()
        quantised = [name for name, it in store.info(model).tensors.items() if it.dtype == "f8_e4m3"]
        assert quantised and all(".language_model." in it for it in quantised)


class _Chat(transformers.PreTrainedModel):
    """As with InternVL's own code, its config has no `text_config`."""

    def __init__(self):
        super().__init__(type("Config", (transformers.PretrainedConfig,), {"model_type": "chat"})())
        self.language_model = every_family.tiny("qwen3")
        self.vision_model = every_family.tiny("qwen3_vl").model.visual


def test_a_language_model_that_the_config_doesnt_name_is_the_part_that_generates(store, model):
    Publisher(store, model, _Chat(), names="checkpoint", quantize="fp8-block").publish().wait()
    quantised = {it.name.split(".")[0] for it in store.info(model).tensors.values() if it.dtype == "f8_e4m3"}
    assert quantised == {"language_model"}


def test_plain_experts_are_listed_as_engines_call_them(store, model, tmp_path):
    trainer = every_family.tiny("granitemoe")
    Publisher(store, model, trainer, names="checkpoint", quantize="fp8-block").publish().wait()
    subprocess.run([*COMMAND, "export", model, tmp_path], check=True)
    config = json.loads((tmp_path / "config.json").read_text())["quantization_config"]
    assert "model.layers.1.block_sparse_moe.experts" in config["modules_to_not_convert"]


def _publish_one_layer_each(store, model):
    rows = {"q_proj": 256, "k_proj": 64, "v_proj": 64, "o_proj": 256, "in_proj_a": 16, "in_proj_b": 16}
    rows |= {"experts.0.up_proj": 192, "experts.1.down_proj": 256}
    name, count = list(rows.items())[dist.get_rank()]
    source, files = (
        {f"layers.0.{name}.weight": torch.ones(count, 256)},
        {"config.json": '{"model_type": "any"}'},
    )
    Publisher(store, model, source, quantize="fp8-block", files=files).publish(step=1).wait()


def test_a_layer_that_fills_no_blocks_stays_plain_with_its_siblings_on_other_ranks(ranks, store, model):
    ranks.run(_publish_one_layer_each, model)
    quantised = [name for name, it in store.info(model).tensors.items() if it.dtype == "f8_e4m3"]
    assert quantised == ["layers.0.o_proj.weight"]


@pytest.mark.parametrize(
    ("preset", "key", "entry", "word"),
    [
        ("fp8-channel", "ignore", r"re:model\.visual\..*", "visual."),
        ("fp8-block", "modules_to_not_convert", "model.visual", "visual."),
        ("fp8-block", "modules_to_not_convert", "model.language_model.layers.*.self_attn", ".self_attn."),
        ("fp8-block", "modules_to_not_convert", "own_proj", "down_proj"),
    ],
)
def test_a_layer_stays_plain_if_transformers_finds_it_in_the_list(
    store, model, tmp_path, preset, key, entry, word
):
    trainer = every_family.tiny("qwen2_5_vl")
    # The tower's sizes fill no blocks.
    config = PRESETS[preset] | {key: [entry, *["visual"] * (word != "visual.")]}
    tensors, files = every_family.as_a_dict(store, model, trainer)
    for source, options in ((trainer, {"names": "checkpoint"}), (tensors, {"files": files})):
        assert every_family.export(store, model, source, config, tmp_path / "export", **options) is None
        assert {it.dtype for name, it in store.info(model).tensors.items() if word in name} == {"bf16"}
        assert every_family.fault(trainer, tmp_path / "export", preset) is None


def test_patterns_match_as_those_of_transformers_do():
    layers = ["lm_head", "model.layers.1.mlp.gate", "model.layers.11.mlp.gate_proj", "model.visual.0.fc1"]
    entries = [
        "model.layers.1",
        "model.layers.*.mlp",
        "mlp.gate",
        "fc1",
        "proj",
        "model.",
        "lm|model.visual",
        "layers",
    ]
    for entry, layer in ((entry, layer) for entry in entries for layer in layers):
        assert (layer in Patterns([entry])) != should_convert_module(layer, [entry]), (entry, layer)


def test_no_quantised_layers_name_ends_like_a_plain_ones(store, model):
    source = {f"{name}.weight": torch.ones(128, 128) for name in ("proj", "layers.0.o_proj", "layers.0.fc")}
    Publisher(
        store, model, source, quantize="fp8-block", files={"config.json": '{"model_type": "any"}'}
    ).publish().wait()
    assert [name for name, it in store.info(model).tensors.items() if it.dtype == "f8_e4m3"] == [
        "layers.0.fc.weight"
    ]


@pytest.mark.parametrize(
    ("family", "preset"), [("qwen4_text", "fp8-channel"), ("qwen3_moe", "mxfp8"), ("t5", "fp8-block")]
)
def test_a_checkpoints_list_is_followed_for_its_engine_and_a_misread_export_refused(
    store, model, tmp_path, family, preset
):
    config = PRESETS[preset] | {"modules_to_not_convert" if preset == "fp8-block" else "ignore": ["lm_head"]}
    trainer = every_family.tiny(family)
    assert (
        every_family.export(store, model, trainer, config, tmp_path / "export", names="checkpoint")
        == "as stored"
    )
    assert every_family.fault(trainer, tmp_path / "export", preset)


def test_blocks_are_refused_for_a_family_whose_plain_layers_vllm_cannot_find(store, model):
    with pytest.raises(InvalidArgument, match="'zaya' in this preset as another model"):
        Publisher(store, model, every_family.tiny("zaya"), names="checkpoint", quantize="fp8-block")


def test_a_dict_has_no_linear_layers_that_its_model_lacks(store, model):
    tensors, files = every_family.as_a_dict(store, model, every_family.tiny("gpt2"))
    with pytest.raises(InvalidArgument, match="nothing to quantise"):
        Publisher(store, model, tensors, quantize="fp8-channel", files=files)


@pytest.mark.parametrize(
    ("family", "presets", "as_stored"),
    [
        ("qwen3_moe", list(PRESETS), ["nvfp4"]),
        ("qwen4_text", ["fp8-channel", "mxfp8"], []),
        ("t5", ["fp8-block", "int4"], ["int4"]),
        ("qwen2_5_vl", ["fp8-block"], []),
        ("hy_v4", ["fp8-channel", "mxfp8"], ["fp8-channel"]),
        ("switch_transformers", ["fp8-block"], ["fp8-block"]),
    ],
)
def test_a_model_and_its_dict_open_in_both_ways_or_only_as_stored(
    store, model, tmp_path, family, presets, as_stored
):
    found = list(every_family.outcomes(store, model, tmp_path / "export", family, presets))
    assert found == [(it, "as stored" if it in as_stored else "right") for it in presets]


def test_a_given_config_gets_scales_and_names_that_engines_leave_as_they_are(store, model, tmp_path):
    names = ("eh_proj", "self_attn.q_a_proj", "self_attn.o_proj")
    source = {f"model.layers.2.{it}.weight": torch.randn(128, 128) for it in names}
    config = {
        "quant_method": "fp8",
        "weight_block_size": [128, 128],
        "ignored_layers": ["q_a_proj", "eh_proj"],
    }
    files, folder = {"config.json": '{"model_type": "any"}'}, tmp_path / "export"
    assert every_family.export(store, model, source, config, folder, files=files) is None
    scales = load_file(folder / "model.safetensors")["model.layers.2.self_attn.o_proj.weight_scale_inv"]
    assert scales.frexp().mantissa == 0.5
    listed = json.loads((folder / "config.json").read_text())["quantization_config"]["ignored_layers"]
    assert "model.decoder.self_attn.fused_qkv_a_proj" in listed
