"""FP8 in SGLang's own loaders, with no server."""

import contextlib
import sys
from types import SimpleNamespace
from unittest import mock

import every_family
import pytest
import torch

import reshard

from . import loaders, sweep
from .frozen import without
from .models import llama, qwen3

pytestmark = pytest.mark.filterwarnings("ignore")
BLOCKS = {"quant_method": "fp8", "activation_scheme": "dynamic", "weight_block_size": [128, 128]}


def test_sglang_loads_each_preset_as_the_trainers_model(store, model, tmp_path):
    families = ["deepseek_v3", "glm4v", "qwen3_5_moe", "qwen3_vl", "gpt_oss", "llama", "mistral3"]
    found = sweep.not_right("Sglang", model, tmp_path / "export", families)
    assert found == {("gpt_oss", it): "refused" for it in sweep.PRESETS}


def _served(engine, folder):
    from sglang.srt.model_loader.loader import DefaultModelLoader as Loader

    from reshard.sglang._fit import Served

    model, device = engine.load(folder), torch.device("cpu")
    updater = SimpleNamespace(
        begin_weight_update=lambda: Loader.restore_weights_before_loading(model, device),
        end_weight_update=lambda run_post_load: Loader.postprocess_weights(model, device),
        weight_scope=contextlib.nullcontext,
    )
    settings = {"model_config": engine.config, "load_config": SimpleNamespace(load_format="auto")}
    return Served(SimpleNamespace(model=model, weight_updater=updater, device="cpu", **settings))


def _refuses_an_engine_that_has_dropped_scales(engine, store, name, folder):
    config = BLOCKS | {"modules_to_not_convert": ["merger"]}
    for family, quantize, frozen in (
        ("qwen3_vl", config, "model.visual"),
        ("llama", config, "model.layers"),
    ):
        options = ["--as-stored"] if family == "llama" else []
        served = _served(
            engine, sweep.export(store, name, every_family.tiny(family), quantize, folder, *options)
        )
        with pytest.raises(
            reshard.InvalidArgument, match=r"in version \d+ for weights, and drops their scales"
        ):
            served.rehearse(info := store.info(name))
        with pytest.raises(reshard.InvalidArgument, match="in its own checkpoint for weights"):
            served.rehearse(store.info(name, without(store, name, info.version, [frozen])))


def _loads_the_export_of_a_llama_in_a_callers_config(engine, store, name, folder):
    for family, config in (("llama", BLOCKS), ("phi3", BLOCKS | {"ignored_layers": ["lm_head"]})):
        trainer = every_family.tiny(family)
        plain = sweep.values(engine.load(sweep.export(store, name, trainer, None, folder)))
        found = sweep.values(engine.load(sweep.export(store, name, trainer, config, folder)))
        assert found.keys() == plain.keys()
        assert all(
            (found[key] - it).norm() <= every_family.MAX_ERROR * it.norm() for key, it in plain.items()
        )


def _pretend_to_be_blackwell():
    """SGLang's own code in torch packs the scales. Only two sizes come from DeepGEMM."""
    from sglang.srt.layers.quantization import fp8, fp8_utils
    from sglang.srt.layers.quantization.compressed_tensors.schemes import compressed_tensors_w8a8_fp8
    from sglang.srt.model_loader import utils

    sizes = SimpleNamespace(align=lambda length, unit: -(-length // unit) * unit)
    sizes.get_tma_aligned_size = lambda length, size: sizes.align(length, 16 // size)
    sizes.utils = sizes.layout = sizes
    sys.modules.update(dict.fromkeys(["deep_gemm", "deep_gemm.utils", "deep_gemm.utils.layout"], sizes))
    transform, kernel = fp8_utils.transform_scale_ue8m0, fp8.deepgemm_w8a8_block_fp8_linear_with_fallback
    fp8_utils.transform_scale_ue8m0 = lambda *it, **named: transform(*it, **named, use_torch_impl=True)
    utils.should_deepgemm_weight_requant_ue8m0 = lambda **_: True
    for method in (fp8, compressed_tensors_w8a8_fp8):
        mock.patch.object(method, "dispatch_w8a8_block_fp8_linear", return_value=kernel).start()
    mock.patch.object(compressed_tensors_w8a8_fp8, "_is_cpu", False).start()


def _loads_where_blackwell_has_packed_the_scales(engine, store, name, folder, family):
    from reshard.sglang._load import Load

    def cold_start(seed):
        served = _served(engine, sweep.export(store, name, family(seed).bfloat16(), "fp8-block", folder))
        served.runner.weight_updater.end_weight_update(run_post_load=False)
        return served

    def state(served):
        return {key: it.to(torch.float64, copy=True) for key, it in served.runner.model.state_dict().items()}

    served = cold_start(0)
    parameters = list(served.runner.model.parameters())
    addresses = [it.data_ptr() for it in parameters]
    assert any(it.dtype == torch.int32 for it in parameters)
    for seed in (1, 2):
        wanted, old = state(cold_start(seed)), state(served)
        load = Load(served, store.info(name))
        torch.testing.assert_close(state(served), old, rtol=0, atol=0)
        with store.reader(name, load.make_buffers()) as reader:
            reader.fetch()
        load.write()
        torch.testing.assert_close(state(served), wanted, rtol=0, atol=0)
        assert [it.data_ptr() for it in served.runner.model.parameters()] == addresses


def _connect(name, folder):
    engine = loaders.Sglang()
    with reshard.connect() as store:
        _refuses_an_engine_that_has_dropped_scales(engine, store, name, folder)
        _loads_the_export_of_a_llama_in_a_callers_config(engine, store, name, folder)
        _pretend_to_be_blackwell()
        for family in (qwen3, lambda seed: llama(seed, num_key_value_heads=2)):
            _loads_where_blackwell_has_packed_the_scales(engine, store, name, folder, family)


def test_the_connector_refuses_dropped_scales_and_loads_packed_ones(store, model, tmp_path):
    """The two share a process, which takes longer to start than they take."""
    sweep.apart(_connect, model, tmp_path / "export")
