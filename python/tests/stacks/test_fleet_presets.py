"""Every family in each preset, under the engines' release of transformers. Two need compressed-tensors."""

import every_family
import pytest
import transformers

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("part", range(every_family.PARTS))
def test_each_familys_export_loads_or_its_publish_is_refused(store, model, tmp_path, part):
    config = transformers.CompressedTensorsConfig(dequantize=True)
    presets = ["fp8-channel", "mxfp8"]
    every_family.assert_exports_load(
        store, model, tmp_path / "export", part, presets, quantization_config=config
    )


@pytest.mark.parametrize("part", range(every_family.PARTS))
def test_so_it_is_in_blocks(store, model, tmp_path, part):
    every_family.assert_exports_load(store, model, tmp_path / "export", part, ["fp8-block"])
