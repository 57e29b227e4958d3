"""`quantize`, against torchao's quantisers on the whole weights."""

import json
import subprocess
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import transformers
from conftest import COMMAND
from torch.distributed.tensor import Replicate, Shard, distribute_tensor
from torch.distributed.tensor.placement_types import _StridedShard

import reshard
from reshard._torch.quantising import buffers, kernels, scheme
from reshard._torch.ranks.gloo import PrivateGroup
from reshard.torch import Part, Publisher

from .families import assert_same, build, logits, saved, stored, under_fsdp
from .ranks import mesh
from .test_lora import adapted

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning:peft")

PRESETS = ["fp8-block", "fp8-channel", "mxfp8"]
SMALL_BLOCKS = {"quant_method": "fp8", "activation_scheme": "dynamic", "weight_block_size": [8, 8]}
SHAPES = {"a.weight": (256, 384), "b.weight": (300, 160), "c.weight": (5, 32), "experts.up": (3, 136, 96)}
SHAPES |= {f"alike.{number}.weight": (136, 64) for number in range(3)}
CUTS = {
    "rows": ((8,), [Shard(0)]),
    "columns": ((8,), [Shard(-1)]),
    "both, on some ranks": ((3, 2), [Shard(-2), Shard(-1)]),
    "replicas": ((2, 4), [Replicate(), Shard(1)]),
    "strided": ((4, 2), [_StridedShard(0, split_factor=2), Shard(0)]),
}


def reference(name: str, weight: torch.Tensor, quantize) -> dict[str, torch.Tensor]:
    from torchao.prototype.mx_formats.mx_tensor import ScaleCalculationMode, to_mx
    from torchao.quantization.quant_primitives import _choose_scale_float8, _quantize_affine_float8

    if quantize == "mxfp8":
        scales, values = to_mx(weight, torch.float8_e4m3fn, 32, ScaleCalculationMode.RCEIL)
        return {name: values, f"{name}_scale": scales.view(torch.uint8)}
    *stack, rows, columns = weight.shape
    blocks = {"fp8-block": [128, 128], "fp8-channel": [1, columns]}
    block = blocks[quantize] if isinstance(quantize, str) else quantize["weight_block_size"]
    padded = torch.nn.functional.pad(weight.float(), (0, -columns % block[1], 0, -rows % block[0]))
    scales = _choose_scale_float8(padded, [1] * len(stack) + block)
    if quantize == "fp8-block":
        scales = scales.double().log2().ceil().exp2().float()
    values = _quantize_affine_float8(padded, scales)[..., :rows, :columns]
    return {name: values, name + ("_scale" if quantize == "fp8-channel" else "_scale_inv"): scales}


def expected(tensors, quantize, is_quantised=lambda name: True) -> dict[str, torch.Tensor]:
    result = dict(tensors)
    for name in filter(is_quantised, tensors):
        result |= reference(name, tensors[name], quantize)
    return result


def is_projection(name: str) -> bool:
    return name.endswith(("_proj.weight", ".w1.weight", ".w2.weight", ".w3.weight"))


def matrices(seed: int) -> dict[str, torch.Tensor]:
    """Their magnitudes vary, so that no two ranks would find the same maximum."""
    torch.manual_seed(seed)
    return {name: (torch.randn(it) * torch.randn(it).mul(2).exp()).bfloat16() for name, it in SHAPES.items()}


def sharded(seed: int, cut: str) -> dict[str, torch.Tensor]:
    shape, placements = CUTS[cut]
    return {
        name: distribute_tensor(it, mesh(shape), placements, src_data_rank=None)
        for name, it in matrices(seed).items()
    }


def test_the_host_quantises_a_few_megabytes_at_a_time(store, model):
    source = {
        "large.weight": torch.randn(2000, 1024),
        **{f"{it}.weight": torch.randn(400, 1024) for it in "abc"},
    }
    with mock.patch.object(kernels, "quantise", wraps=kernels.quantise) as quantise:
        Publisher(store, model, source, quantize="fp8-channel").publish().wait()
    assert max(call.args[0].nbytes for call in quantise.call_args_list) <= 4 << 20


def _publish_all_formats(store, model, cut):
    source = sharded(1, cut)
    with mock.patch.object(buffers, "HOST_BATCH_ELEMENTS", 4000):
        publishers = [Publisher(store, f"{model}-{it}", source, quantize=it) for it in (None, *PRESETS)]
    for step in (1, 2):
        source.update(sharded(step, cut))
        reductions = []
        for publisher in publishers:
            with mock.patch.object(
                PrivateGroup, "maximum", autospec=True, side_effect=PrivateGroup.maximum
            ) as all_reduce:
                publisher.publish(step=step).wait()
            reductions.append(all_reduce.call_count)
    return reductions


@pytest.mark.parametrize("cut", CUTS)
def test_any_cut_gives_the_bits_of_the_whole_weights_in_each_format_side_by_side(ranks, store, model, cut):
    reductions = ranks.run(_publish_all_formats, model, cut)
    cuts_rows = cut not in ("rows", "strided")
    assert reductions == [[0, 1, cuts_rows, cuts_rows]] * 8
    assert_same(stored(store, f"{model}-None"), matrices(2))
    for quantize in PRESETS:
        assert_same(stored(store, f"{model}-{quantize}"), expected(matrices(2), quantize))


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=pytest.mark.gpu)])
@pytest.mark.parametrize("quantize", PRESETS)
def test_one_rank_quantises_its_parts_after_the_cast(store, model, quantize, device):
    torch.manual_seed(0)
    weight = torch.randn(160, 300, device=device).t()
    parts = [Part(weight[:70], (0, 0), (300, 160)), Part(weight[70:, :50], (70, 0), (300, 160))]
    source = {"weight": [*parts, Part(weight[70:, 50:], (70, 50), (300, 160))], "whole.weight": weight}
    with Publisher(store, model, source, quantize=quantize, store_as=torch.bfloat16) as publisher:
        for _ in range(2):
            weight[::7] *= 3
            publisher.publish().wait()
            wholes = dict.fromkeys(source, weight.cpu().bfloat16().contiguous())
            assert_same(stored(store, model), expected(wholes, quantize))


def _publish_model(store, model, family):
    has_lora = family in ("plain", "experts")
    trainer = under_fsdp(adapted(family) if has_lora else build(family, 1))
    options = {"names": "checkpoint", "merge_lora": has_lora, "quantize": SMALL_BLOCKS}
    with Publisher(store, model, trainer, **options) as publisher:
        publisher.publish(step=1)
    with Publisher(store, f"{model}-plain", trainer, **options | {"quantize": None}) as publisher:
        publisher.publish(step=1)


@pytest.mark.parametrize("family", ["tied llama", "qwen3_moe", "plain", "experts"])
def test_a_sharded_model_exports_as_a_quantised_checkpoint(ranks, store, model, tmp_path, family):
    ranks.run(_publish_model, model, family)
    assert_same(stored(store, model), expected(stored(store, f"{model}-plain"), SMALL_BLOCKS, is_projection))
    answers = []
    for name in (model, f"{model}-plain"):
        subprocess.run([*COMMAND, "export", name, tmp_path / name], check=True)
        answers.append(logits(transformers.AutoModelForCausalLM.from_pretrained(tmp_path / name).float()))
    assert 0 < (answers[0] - answers[1]).norm() < 0.1 * answers[1].norm()


def test_a_config_says_which_layers_stay_plain_merged_ones_too(store, model, tmp_path):
    ignored = ["model.layers.0", "o_proj", r"re:.*\.up_"]
    config = transformers.FineGrainedFP8Config(weight_block_size=(8, 8), modules_to_not_convert=ignored)
    with Publisher(
        store, model, adapted("plain"), names="checkpoint", merge_lora=True, quantize=config
    ) as it:
        it.publish()

    def is_quantised(name):
        return is_projection(name) and not any(it in name for it in (".0.", "o_proj", "up_proj"))

    merged = saved(adapted("plain").merge_and_unload(), tmp_path)
    assert_same(stored(store, model), expected(merged, SMALL_BLOCKS, is_quantised))


def _publish_stage(store, model):
    stage = {"table": torch.nn.Embedding(4, 32), "odd": torch.nn.Linear(5, 4), "even": torch.nn.Linear(32, 4)}
    trainer = torch.nn.ModuleDict({str(dist.get_rank()): torch.nn.ModuleDict(stage)})
    with Publisher(store, model, trainer, quantize="mxfp8", files={"config.json": '{"own": 1}'}) as publisher:
        publisher.publish(step=1)


def test_the_config_lists_the_plain_layers_of_every_pipeline_stage(ranks, model, tmp_path):
    ranks.run(_publish_stage, model)
    subprocess.run([*COMMAND, "export", model, tmp_path / "out"], check=True)
    plain = [*(f"{rank}.{layer}" for rank in range(8) for layer in ("odd", "table")), "lm_head"]
    quantisation = scheme.PRESETS["mxfp8"] | {"ignore": plain}
    config = json.loads((tmp_path / "out/config.json").read_text())
    assert config == {"own": 1, "quantization_config": quantisation}


def test_scales_in_powers_of_two_are_those_of_transformers(store, model):
    from transformers.integrations.finegrained_fp8 import Fp8Quantize

    config, source = (
        transformers.FineGrainedFP8Config(scale_fmt="ue8m0"),
        {"a.weight": matrices(1)["a.weight"]},
    )
    source["a.weight"][:128, :128].clamp_(-7, 7)
    Publisher(store, model, source, quantize=config).publish().wait()
    theirs = Fp8Quantize(mock.Mock(quantization_config=config)).convert(source)
    assert_same(stored(store, model), theirs | {"a.weight_scale_inv": theirs["a.weight_scale_inv"].float()})


@pytest.mark.parametrize("quantize", PRESETS)
def test_zeros_stay_zeros_and_a_diverged_weight_does_not_pass_for_a_number(store, model, quantize):
    source = {f"{it}.weight": torch.zeros(2, 32) for it in ("0", "1e-44", "nan", "inf")}
    for name, weight in source.items():
        weight[0, 0] = float(name.removesuffix(".weight"))
    Publisher(store, model, source, quantize=quantize, allow_nonfinite=True).publish().wait()
    found = {name: it.float() for name, it in stored(store, model).items()}
    assert not found["0.weight"].any() and not found["1e-44.weight"].any()
    assert found["nan.weight"][0, 0].isnan() and found["inf.weight"][0, 0].isnan()


def _fail_together(store, model):
    rank, source = dist.get_rank(), sharded(1, "rows")
    with pytest.raises(reshard.InvalidArgument, match="differ in `quantize`"):
        Publisher(store, model, source, quantize="fp8-block" if rank else None)

    publisher = Publisher(store, model, source, quantize="fp8-block")
    with pytest.raises(reshard.InvalidArgument, match=r"at one step, but gave step=1.* and step=2"):
        publisher.publish(step=1 if rank == 3 else 2)

    publisher = Publisher(store, model, source, quantize="fp8-block", relaunch=True)
    if rank == 5:
        del source["b.weight"]
    with pytest.raises(reshard.InvalidArgument, match=r"'b\.weight' was added, removed"):
        publisher.publish(step=3)
    Publisher(store, model, sharded(2, "rows"), quantize="fp8-block").publish(step=4).wait()


def test_a_rank_that_fails_or_is_a_step_behind_fails_all_before_the_all_reduce(ranks, store, model):
    ranks.run(_fail_together, model)
    assert store.latest(model) == 1
    assert_same(stored(store, model), expected(matrices(2), "fp8-block"))


def compressed(**weights):
    (group,) = scheme.PRESETS["fp8-channel"]["config_groups"].values()
    groups = {"only": group | {"weights": group["weights"] | weights}}
    return scheme.PRESETS["fp8-channel"] | {"config_groups": groups}


@pytest.mark.parametrize(
    ("quantize", "reason"),
    [
        ("fp8", "'fp8-block', 'fp8-channel', 'mxfp8'"),
        ({}, "quant_method"),
        ({"quant_method": "awq"}, "quant_method='awq'"),
        ({"quant_method": "fp8"}, "weight_block_size=None"),
        (SMALL_BLOCKS | {"weight_block_size": [0, 8]}, r"weight_block_size=\[0, 8\]"),
        (SMALL_BLOCKS | {"activation_scheme": "static"}, "activation_scheme='static'"),
        (SMALL_BLOCKS | {"ignored_layers": "head"}, "in place of a list"),
        (SMALL_BLOCKS | {"ignored_layers": ["re:("]}, "unterminated"),
        (SMALL_BLOCKS | {"ignored_layers": ["re:"]}, "nothing to quantise"),
        (compressed(type="int"), "type='int'"),
        (compressed(strategy="tensor"), "strategy='tensor'"),
    ],
)
def test_a_format_that_cannot_be_made_is_refused(store, model, quantize, reason):
    with pytest.raises(reshard.InvalidArgument, match=reason):
        Publisher(store, model, matrices(1), quantize=quantize)


def test_a_source_that_cannot_be_quantised_is_refused(store, model):
    weight = torch.ones(4, 32)
    for source, reason in [
        (adapted("plain"), "merge_lora=True"),
        ({"weight": weight, "weight_scale": weight}, "would make itself"),
        ({"weight": Part(weight, (2, 0), (4, 32))}, "outside"),
    ]:
        with pytest.raises(reshard.InvalidArgument, match=reason):
            Publisher(store, model, source, quantize="mxfp8")
