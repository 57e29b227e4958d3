"""FP8 in SGLang's own loaders, with no server."""

import every_family
import pytest
from known import known_bug

import reshard

from . import loaders, sweep
from .frozen import without

pytestmark = pytest.mark.filterwarnings("ignore")
BLOCKS = {"quant_method": "fp8", "activation_scheme": "dynamic", "weight_block_size": [128, 128]}


def test_sglang_loads_each_preset_as_the_trainers_model(store, model, tmp_path):
    families = ["deepseek_v3", "glm4v", "qwen3_5_moe", "qwen3_vl", "gpt_oss", "llama", "mistral3"]
    found = sweep.not_right("Sglang", model, tmp_path / "export", families)
    assert found == {("gpt_oss", it): "refused" for it in sweep.PRESETS}


def test_sglang_finds_a_layer_that_stays_plain_under_its_own_name(store, model, tmp_path):
    families = ["granitemoehybrid", "opt"]
    assert not sweep.not_right("Sglang", model, tmp_path / "export", families, sweep.WITH_PLAIN_BLOCKS)


@known_bug("sglang-fails-on-some-families-quantised-exports", AssertionError, "fails: KeyError")
def test_sglang_loads_a_quantised_olmo(store, model, tmp_path):
    found = sweep.not_right("Sglang", model, tmp_path / "export", ["olmo"], ["fp8-block"])
    assert not found, str(found)


def _refuses_an_engine_that_has_dropped_scales(engine, store, name, folder):
    from reshard.sglang._fit import Served

    config = BLOCKS | {"modules_to_not_convert": ["merger"]}
    for family, quantize, frozen in (
        ("qwen3_vl", config, "model.visual"),
        ("llama", config, "model.layers"),
    ):
        options = ["--as-stored"] if family == "llama" else []
        served = Served(
            engine.runner(sweep.export(store, name, every_family.tiny(family), quantize, folder, *options))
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


def _connect(name, folder):
    engine = loaders.Sglang()
    with reshard.connect() as store:
        _refuses_an_engine_that_has_dropped_scales(engine, store, name, folder)
        _loads_the_export_of_a_llama_in_a_callers_config(engine, store, name, folder)


def test_the_connector_refuses_dropped_scales(store, model, tmp_path):
    """The two share a process, which takes longer to start than they take."""
    sweep.apart(_connect, model, tmp_path / "export")
