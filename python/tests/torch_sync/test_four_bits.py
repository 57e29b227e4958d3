"""`quantize` to four bits, against compressed-tensors on the whole weights."""

import itertools
import subprocess
from unittest import mock

import every_family
import pytest
import torch
import torch.distributed as dist
from compressed_tensors import compressors
from compressed_tensors.quantization import QuantizationScheme, preset_name_to_scheme
from compressed_tensors.quantization.utils import calculate_qparams
from conftest import COMMAND
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

import reshard
from reshard._torch.quantising import buffers, module_scales
from reshard.torch import Part, Publisher

from .families import assert_same, build, stored
from .ranks import WORLD, mesh

FORMATS = {
    "mxfp4": ("MXFP4A16", "mxfp4-pack-quantized", compressors.MXFP4PackedCompressor),
    "nvfp4": ("NVFP4A16", "nvfp4-pack-quantized", compressors.NVFP4PackedCompressor),
    "int4": ("W4A16", "pack-quantized", compressors.PackedQuantizationCompressor),
}
SHAPES = {"0.q.weight": (50, 384), "0.k.weight": (5, 128), "1.up.weight": (37, 640), "weight": (9, 256)}
CUTS = {
    "rows": ((8,), [Shard(0)]),
    "columns": ((8,), [Shard(1)]),
    # These cut words.
    "both, on some ranks": ((2, 3), [Shard(0), Shard(1)]),
    "sevenths": ((7,), [Shard(1)]),
    "replicas": ((2, 3), [Replicate(), Shard(1)]),
}


def config_of(preset, name=None, **weights):
    """As a checkpoint has it."""
    group = preset_name_to_scheme(name or FORMATS[preset][0], ["Linear"]).model_dump(mode="json")
    groups = {"group_0": group | {"weights": group["weights"] | weights}}
    return {"quant_method": "compressed-tensors", "format": FORMATS[preset][1], "config_groups": groups}


def assert_right(found, wholes, preset, **weights):
    scheme, wanted = QuantizationScheme(**config_of(preset, **weights)["config_groups"]["group_0"]), {}
    for name, weight in wholes.items():
        groups, whole = (
            weight.unflatten(1, (-1, scheme.weights.group_size)),
            found.get(name + "_global_scale"),
        )
        given = {"weight": weight} | ({} if whole is None else {"weight_global_scale": whole})
        given["weight_scale"], _ = calculate_qparams(groups.amin(-1), groups.amax(-1), scheme.weights, whole)
        packed = FORMATS[preset][2].compress(given, scheme)
        wanted |= {name.removesuffix("weight") + key: it for key, it in packed.items()}
        assert whole is None or weight.abs().max() * whole <= 448 * 6
    assert_same(found, wanted)


def matrices(seed, dtype=torch.bfloat16):
    torch.manual_seed(seed)
    return {name: (torch.randn(it) * torch.randn(it).exp()).to(dtype) for name, it in SHAPES.items()}


def in_runs(wholes):
    """As FSDP's flat parameters are cut: anywhere in a row. Some runs lie inside one word."""
    parts = {}
    for name, whole in wholes.items():
        width, edges = whole.shape[1], [0, 1, 3, 6, 133, 301, 302, 555, whole.numel()]
        start, stop = edges[dist.get_rank() : dist.get_rank() + 2]
        bounds = sorted({start, stop, *range(-(-start // width) * width, stop, width)})
        runs = [(whole.flatten()[None, at:end], divmod(at, width)) for at, end in itertools.pairwise(bounds)]
        parts[name] = [Part(it.clone(), offset, whole.shape) for it, offset in runs]
    return parts


def sharded(seed, cut):
    if cut == "runs":
        return in_runs(matrices(seed))
    shape, placements = CUTS[cut]
    return {
        key: distribute_tensor(it, mesh(shape), placements, src_data_rank=None)
        for key, it in matrices(seed).items()
    }


def _publish_all_formats(store, model, cut):
    source = sharded(1, cut)
    with mock.patch.object(buffers, "HOST_BATCH_ELEMENTS", 4000):
        publishers = [Publisher(store, f"{model}-{it}", source, quantize=it) for it in FORMATS]
    for step in (1, 2):
        source.update(sharded(step, cut))
        for publisher in publishers:
            publisher.publish(step=step).wait()


@pytest.mark.parametrize("cut", [*CUTS, "runs"])
def test_any_cut_gives_the_bits_of_the_whole_weights(ranks, store, model, cut):
    ranks.run(_publish_all_formats, model, cut)
    for preset in FORMATS:
        assert_right(stored(store, f"{model}-{preset}"), matrices(2), preset)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32])
@pytest.mark.parametrize("preset", FORMATS)
def test_ties_zeros_and_tiny_blocks_round_alike(store, model, preset, dtype):
    source = matrices(1, dtype)
    source["0.q.weight"][:20] = torch.randint(-24, 25, (20, 384)) / 4
    source["0.q.weight"][20:22] = torch.tensor([0.0, -0.0])[:, None]
    source["1.up.weight"] *= (0.5 ** torch.arange(37))[:, None]
    source["weight"] *= 1e-38
    Publisher(store, model, source, quantize=preset).publish().wait()
    assert_right(stored(store, model), source, preset)


@pytest.mark.parametrize(
    ("preset", "name", "weights"), [("int4", None, {"group_size": 32}), ("mxfp4", "MXFP4", {})]
)
def test_a_checkpoints_config_is_followed(store, model, preset, name, weights):
    Publisher(store, model, matrices(1), quantize=config_of(preset, name, **weights)).publish().wait()
    assert_right(stored(store, model), matrices(1), preset, **weights)


@pytest.mark.parametrize(
    ("config", "reason"),
    [
        (config_of("nvfp4", "NVFP4"), "static input_activations"),
        (config_of("int4", symmetric=False), "symmetric=False"),
        (config_of("int4", actorder="group"), "actorder='group'"),
        (config_of("int4", group_size=12), "group_size=12"),
        (config_of("int4") | {"format": "marlin-24"}, "format='marlin-24'"),
        (config_of("nvfp4") | {"format": "mxfp4-pack-quantized"}, "strategy='tensor_group'"),
    ],
)
def test_a_format_that_cannot_be_made_is_refused(store, model, config, reason):
    with pytest.raises(reshard.InvalidArgument, match=reason):
        Publisher(store, model, matrices(1), quantize=config)


def test_stacks_and_short_blocks_stay_plain(store, model):
    source = {
        "a.weight": torch.ones(4, 128),
        "b.weight": torch.ones(4, 160),
        "experts.up": torch.ones(2, 4, 128),
    }
    Publisher(store, model, source, quantize="int4").publish().wait()
    assert sorted(stored(store, model)) == [
        "a.weight_packed",
        "a.weight_scale",
        "a.weight_shape",
        "b.weight",
        "experts.up",
    ]


@pytest.mark.parametrize(
    ("quantize", "inner"),
    [
        ("int4", 96),
        (config_of("int4"), 192),
        (config_of("mxfp4") | {"ignore": [r"re:.*experts\.1\.down_proj"]}, 128),
        ({"quant_method": "mxfp8"}, 48),
    ],
)
def test_a_layers_experts_stay_plain_together(store, model, quantize, inner):
    trainer = build("qwen3_moe", 1, hidden_size=128, moe_intermediate_size=inner, num_experts=3)
    Publisher(store, model, trainer, names="checkpoint", quantize=quantize).publish().wait()
    scales = [it for it in store.info(model).tensors if "_scale" in it]
    assert scales and not [it for it in scales if ".experts." in it]


def test_a_modules_scale_is_shared_and_stays_while_its_weights_fit(store, model):
    source, seen = {"0.q.weight": torch.full((2, 16), 0.01), "0.k.weight": torch.full((2, 16), 0.02)}, []
    with Publisher(store, model, source, quantize="nvfp4") as publisher:
        for largest in (0.65, 0.7, 1.3, 0.2, 1.4, 0.021):
            source["0.q.weight"][0, 0] = largest
            publisher.publish().wait()
            assert_right(found := stored(store, model), source, "nvfp4")
            (scale,) = {float(found[f"0.{it}.weight_global_scale"]) for it in "qk"}
            seen.append(scale)
    assert seen == [2048, 2048, 2048, 2048, 512, 32768]


def _publish_after_a_missed_exchange(store, model):
    wholes = {"weight": torch.full((WORLD, 16), 0.65)}
    source = {"weight": Part(wholes["weight"][:1], (dist.get_rank(), 0), (WORLD, 16))}
    with Publisher(store, model, source, quantize="nvfp4") as publisher:
        publisher.publish(step=1).wait()
        if dist.get_rank() == 3:
            publisher._quantiser._buffers._module_scales = module_scales.ModuleScales([""])
        wholes["weight"].fill_(1.3)
        publisher.publish(step=2).wait()


def test_a_rank_that_has_forgotten_the_scale_takes_the_others(ranks, store, model):
    ranks.run(_publish_after_a_missed_exchange, model)
    assert_right(found := stored(store, model), {"weight": torch.full((WORLD, 16), 1.3)}, "nvfp4")
    assert found["weight_global_scale"] == 2048


@pytest.mark.parametrize(
    ("family", "refused"),
    [("qwen3_vl", []), ("qwen3_moe", ["nvfp4"]), ("qwen4_text", []), ("olmo_hybrid", list(FORMATS))],
)
@pytest.mark.filterwarnings("ignore")
def test_an_export_is_refused_unless_transformers_opens_it(store, model, tmp_path, family, refused):
    trainer = every_family.tiny(family)
    for preset in FORMATS:
        with Publisher(store, model, trainer, names="checkpoint", quantize=preset) as publisher:
            publisher.publish()
        command = [*COMMAND, "export", model, tmp_path / preset]
        done = subprocess.run(command, capture_output=True, text=True)
        if preset in refused:
            assert done.returncode and "would lose or misread" in done.stderr
            subprocess.run([*command, "--as-stored"], check=True)
        else:
            assert 0.05 < max(every_family.errors(trainer, tmp_path / preset).values()) < 0.15
