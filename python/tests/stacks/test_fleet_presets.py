"""Every family in each preset, under the engines' release of transformers, with compressed-tensors."""

import every_family
import pytest

from . import sweep

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("part", range(every_family.PARTS))
def test_each_familys_export_loads_or_its_publish_is_refused(store, model, tmp_path, part):
    every_family.assert_exports_load(store, model, tmp_path / "export", part, ["fp8-channel", "mxfp8"])


@pytest.mark.parametrize("part", range(every_family.PARTS))
def test_so_it_is_in_blocks(store, model, tmp_path, part):
    every_family.assert_exports_load(store, model, tmp_path / "export", part, ["fp8-block"])


def test_vllm_loads_each_preset_as_the_trainers_model(store, model, tmp_path):
    families = ["gemma3n_text", "glm4v", "glm_ocr", "internvl", "minimax_m2", "qwen3_5_moe", "minicpm3"]
    found = sweep.not_right("Vllm", model, tmp_path / "export", [*families, "mistral3"])
    assert found == {("minicpm3", "fp8-block"): "refused"}


def test_vllm_finds_a_layer_that_stays_plain_under_its_own_name(store, model, tmp_path):
    families = ["falcon_h1", "granitemoehybrid"]
    assert not sweep.not_right("Vllm", model, tmp_path / "export", families, sweep.WITH_PLAIN_BLOCKS)
