"""FP8, online quantisation and frozen parts, against vLLM's real loaders on two ranks."""

import subprocess
from unittest import mock

import pytest
import torch
import transformers
from conftest import COMMAND
from safetensors.torch import load_file, save_file

import reshard
from reshard.torch import Publisher, iter_weights
from reshard.vllm import _frozen, _questions

from . import rank
from .frozen import without
from .models import llama, mixture, nudge, qwen3_vl_moe
from .test_vllm_engine import pair  # noqa: F401

pytestmark = pytest.mark.xdist_group("fleet-loading")

PRESETS = ["fp8-block", "fp8-channel", "mxfp8"]
#: A checkpoint's config. For a Llama, `fp8-block` has another method.
BLOCKS = {"quant_method": "fp8", "activation_scheme": "dynamic", "weight_block_size": [128, 128]}
OPTIONS = {"names": "checkpoint", "store_as": torch.bfloat16}


def dense(seed: int, **changes):
    """Each of two ranks gets whole blocks of it."""
    return llama(seed, num_key_value_heads=4, **changes)


def experts(seed: int):
    return mixture(seed, moe_intermediate_size=256, num_key_value_heads=4)


@pytest.fixture
def ranks(pair):  # noqa: F811
    pair.run(rank.use_fp8_kernels)
    return pair


@pytest.fixture
def export(model, tmp_path):
    def export(version):
        subprocess.run([*COMMAND, "export", model, tmp_path / str(version), "--as-stored"], check=True)
        return tmp_path / str(version)

    return export


@pytest.fixture
def publish(store, model):
    def publish(trainer, **options):
        with Publisher(store, model, trainer, **OPTIONS | options) as publisher:
            return publisher.publish().wait()

    return publish


def assert_refused(ranks, version, reason):
    old = ranks.run(rank.weights)
    for call in ranks.start(rank.update, version):
        with pytest.raises(reshard.InvalidArgument, match=reason):
            call.result()
    assert ranks.run(rank.weights) == old


def assert_follows_by_deltas(ranks, store, model, export, trainer, quantize, **engine):
    with Publisher(store, model, trainer, **OPTIONS, quantize=quantize) as publisher:
        ranks.run(rank.update, publisher.publish().wait())
        first, old, size = ranks.run(rank.received), ranks.run(rank.weights), store.info(model).nbytes
        nudge(trainer)
        ranks.run(rank.wait_until_staged, version := publisher.publish().wait())
    assert ranks.run(rank.weights) == old
    ranks.run(rank.update, version)
    assert old != ranks.run(rank.weights) == ranks.run(rank.weights_of, export(version), **engine)
    for earlier, later in zip(first, ranks.run(rank.received), strict=True):
        assert earlier < 0.6 * size and later - earlier < 0.03 * size


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
@pytest.mark.parametrize(
    ("family", "quantize"), [*((dense, it) for it in (*PRESETS, BLOCKS)), (experts, "fp8-block")]
)
def test_an_fp8_engine_takes_its_own_boxes_and_deltas(
    ranks, store, model, publish, export, family, quantize, mode
):
    ranks.run(rank.boot, export(publish(family(0), quantize=quantize)), {"model": model}, mode=mode)
    served = ranks.run(rank.served_format)[0]["quantize"]
    assert_follows_by_deltas(ranks, store, model, export, family(1), served)


@pytest.mark.parametrize(("family", "online"), [(dense, "fp8"), (dense, "mxfp8"), (experts, "fp8_per_block")])
def test_an_engine_that_quantises_online_does_too(ranks, store, model, publish, export, family, online):
    start = export(publish(family(0)))
    ranks.run(rank.boot, start, {"model": model}, mode="auto", room=False, quantization=online)
    assert ranks.run(rank.served_format) == [{}, {}]
    assert_follows_by_deltas(ranks, store, model, export, family(1), None, quantization=online)
    assert_refused(ranks, publish(family(2), quantize="fp8-block"), "publish without quantize=")


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
@pytest.mark.parametrize("has_checkpoint", [True, False])
def test_a_version_in_another_format_is_refused(ranks, model, publish, export, mode, has_checkpoint):
    start = export(publish(dense(0), quantize=BLOCKS))
    ranks.run(rank.boot, start, {"model": model}, mode=mode)
    for file in [] if has_checkpoint else start.glob("*.safetensors"):
        file.unlink()
    own = ranks.run(rank.served_format)[0]["quantize"]
    others = [own | {"weight_block_size": [64, 128]}, own | {"modules_to_not_convert": ["o_proj"]}]
    for quantize in (None, *PRESETS, *others):
        assert_refused(ranks, publish(dense(1), quantize=quantize), "`quantization_config` of the engine's")
    ranks.run(rank.update, version := publish(dense(1), quantize=own))
    assert ranks.run(rank.weights) == ranks.run(rank.weights_of, export(version))


@pytest.mark.parametrize("quantize", PRESETS)
def test_transformers_opens_an_export_for_compressed_tensors(publish, export, quantize):
    loaded = transformers.AutoModelForCausalLM.from_pretrained(export(publish(dense(0), quantize=quantize)))
    found, plain = (it(torch.tensor([[5, 17, 400]])).logits for it in (loaded, dense(0)))
    assert (found - plain).norm() < 0.2 * plain.norm()


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_frozen_tower_keeps_its_prepared_weights_and_a_missing_one_is_refused(
    ranks, store, model, publish, tmp_path, mode
):
    (start := qwen3_vl_moe(0, 128)).save_pretrained(tmp_path / "start")
    (trainer := qwen3_vl_moe(1, 128)).model.visual = start.model.visual.requires_grad_(False)
    options = {"mode": mode, "repacks": True, "load_format": "dummy"}
    ranks.run(rank.boot, tmp_path / "start", {"model": model}, **options)
    assert_refused(ranks, without(store, model, publish(trainer), ["model.visual"]), "no weights there")
    ranks.run(rank.update, publish(trainer))
    whole = ranks.run(rank.weights)
    ranks.run(rank.update, publish(start))
    ranks.run(rank.update, without(store, model, publish(trainer), ["model.visual"]))
    assert ranks.run(rank.weights) == whole

    text = dict(iter_weights(store, model))
    for frozen in ([], ["model.visual.blocks"]):
        calls = ranks.start(rank.update, publish(text, names="module", frozen=frozen))
        assert all("visual." in str(it.exception()) for it in calls)
        assert ranks.run(rank.weights) == whole


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_quantised_layers_and_a_tied_embedding_can_be_frozen(ranks, store, model, publish, export, mode):
    trainer, frozen = dense(0), ["model.embed_tokens", "model.layers.0", "model.layers.1.mlp.down_proj"]
    ranks.run(rank.boot, export(publish(trainer, quantize="fp8-block")), {"model": model}, mode=mode)
    for part in (*frozen, half := "model.layers.1.mlp.up_proj"):
        trainer.get_submodule(part).requires_grad_(False)
    nudge(trainer, by=0.1)
    lacking_half = without(store, model, publish(trainer, quantize="fp8-block"), [half])
    assert_refused(ranks, lacking_half, "part of a fused parameter")
    ranks.run(rank.update, without(store, model, publish(trainer, quantize="fp8-block"), frozen))
    assert ranks.run(rank.weights) == ranks.run(
        rank.weights_of, export(publish(trainer, quantize="fp8-block"))
    )


@pytest.mark.parametrize("frozen", [["model.layers.0"], ["model.embed_tokens", "model.layers.0"]])
def test_a_pipelines_stage_may_have_only_frozen_layers(store, model, publish, frozen):
    version = without(store, model, publish(stage := dense(0, tie_word_embeddings=False)), frozen)
    stage.model.layers[1] = stage.model.norm = stage.lm_head = torch.nn.Identity()
    assert _frozen.modules_of(stage, store.info(model, version)) == frozen


def test_a_loader_that_reads_more_than_it_rehearsed_gets_whole_tensors_next(ranks, model, publish, export):
    ranks.run(rank.boot, export(publish(dense(0))), {"model": model}, mode="layerwise", loader=rank.fickle)
    ranks.run(rank.receive, version := publish(dense(1)))
    ranks.run(rank.stumble, 0, 1)
    assert all("another part of" in str(it.exception()) for it in ranks.start(rank.finish))
    ranks.run(rank.update, version)
    assert ranks.run(rank.weights) == ranks.run(rank.weights_of, export(version))


def test_replicas_must_share_a_config_but_need_not_all_have_its_checkpoint(ranks, model, publish, export):
    ranks.run(rank.boot, start := export(publish(dense(0), quantize=BLOCKS)), {"model": model})
    bare, _ = ranks.run(rank.served_format)
    save_file({"unlisted.weight": torch.ones(2, 2)}, start / "more.safetensors")
    full, _ = ranks.run(rank.served_format)
    with mock.patch.object(_questions, "_ask", side_effect=[[bare, full], [full, {}]]):
        assert "unlisted" in _questions.served_format(None, None)["quantize"]["modules_to_not_convert"]
        with pytest.raises(reshard.InvalidArgument, match="quantised in different ways"):
            _questions.served_format(None, None)


def test_an_engine_takes_fp8_stacks_as_a_cold_start_does(ranks, model, publish, tmp_path):
    config = BLOCKS | {"modules_to_not_convert": ["visual", "self_attn"]}
    version = publish(qwen3_vl_moe(0, 512), quantize=config)
    for folder, option in (("bare", "--no-weights"), ("cold", "--as-stored")):
        subprocess.run([*COMMAND, "export", model, tmp_path / folder, option], check=True)
    # vLLM starts from this family's files only if they have its makers' layout.
    tensors = load_file(file := tmp_path / "cold/model.safetensors")
    save_file({name: (it.mT if it.ndim == 3 else it).contiguous() for name, it in tensors.items()}, file)
    ranks.run(rank.boot, tmp_path / "bare", {"model": model}, load_format="dummy")
    ranks.run(rank.update, version)
    assert ranks.run(rank.weights) == ranks.run(rank.weights_of, tmp_path / "cold")


def test_a_server_with_deep_gemm_asks_for_scales_that_it_leaves_as_they_are(
    ranks, store, model, publish, export
):
    from vllm.model_executor.layers.quantization.utils.fp8_utils import requant_weight_ue8m0_inplace

    ranks.run(rank.boot, export(publish(dense(0), quantize=BLOCKS)), {"model": model})
    ranks.run(rank.pretend_to_have_deep_gemm)
    answers = ranks.run(rank.served_format)
    answers[0]["quantize"]["modules_to_not_convert"].append("a.layer.that.only.this.replica.has.seen")
    with mock.patch.object(_questions, "_ask", return_value=answers):
        served = _questions.served_format(None, None)["quantize"]

    floats = BLOCKS | {"scale_fmt": "float"}
    for quantize, is_kept in ((floats, False), (BLOCKS, True), (served, True), ("fp8-block", True)):
        version = publish(dense(1), quantize=quantize)
        if quantize == "fp8-block":
            ranks.run(rank.boot, export(version), {"model": model})
        ranks.run(rank.update, version)
        tensors, name = dict(iter_weights(store, model)), "model.layers.0.self_attn.o_proj.weight"
        codes, scales = tensors[name], tensors.get(f"{name}_scale_inv", tensors.get(f"{name}_scale"))
        before = codes.float() * scales.kron(torch.ones(128, 128))
        with torch.compiler.set_stance("force_eager"):
            requant_weight_ue8m0_inplace(codes, scales)
        assert torch.equal(before, codes.float() * scales.kron(torch.ones(128, 128))) == is_kept


def test_an_engine_that_drops_its_own_checkpoints_scales_is_refused(ranks, store, model, publish, export):
    start = export(publish(dense(0), quantize=BLOCKS))
    ranks.run(rank.boot, start, {"model": model}, loader=rank.dropping_scales)
    assert_refused(ranks, version := publish(dense(1), quantize=BLOCKS), "drops their scales")
    assert_refused(ranks, without(store, model, version, ["model.layers.0"]), "in its own checkpoint for")


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_so_is_one_that_rounds_its_plain_layers(ranks, model, publish, export, mode):
    start = export(version := publish(dense(0), quantize=BLOCKS | {"modules_to_not_convert": ["o_proj"]}))
    (start / "config.json").write_text((start / "config.json").read_text().replace("o_proj", "unknown"))
    ranks.run(rank.boot, start, {"model": model}, mode=mode)
    assert_refused(ranks, version, "rounds .*o_proj.* with no scales")


def test_a_module_may_forbid_a_reload(ranks, model, publish, export):
    ranks.run(rank.boot, export(publish(dense(0))), {"model": model})
    ranks.run(rank.update, publish(dense(1)))
    ranks.run(rank.forbid_reloads)
    assert_refused(ranks, publish(dense(2)), "the pool is shared")
