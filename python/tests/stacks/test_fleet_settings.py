"""No engine may refuse the config of a trainer that has loaded the engine's own checkpoint."""

import json

import pytest
import transformers
from every_family import CLASSES
from vllm.transformers_utils.config import get_config

import reshard
from reshard._engines.settings import Settings

pytestmark = pytest.mark.filterwarnings("ignore")


def test_each_familys_config_passes_once_a_trainer_has_filled_in_its_defaults(tmp_path):
    compared = []
    for family, name in CLASSES.items():
        (folder := tmp_path / family).mkdir()
        try:
            kind = getattr(transformers, name).config_class
            whole = json.loads(kind(architectures=[name]).to_json_string())
            terse = {key: it for key, it in whole.items() if it is not None and "layer_types" not in key}
            (folder / "config.json").write_text(json.dumps(terse))
            published, live = kind.from_pretrained(folder).to_json_string(), get_config(str(folder), False)
        except Exception:
            # Some families have no default config, or need another package.
            continue
        Settings(live, str(folder), None)._compare(published.encode(), 1)
        compared.append(family)
    assert len(compared) > 0.8 * len(CLASSES) and {"falcon_h1", "hy_v4"} <= set(compared)


def test_the_layers_with_a_window_are_compared_only_if_windows_are_on(tmp_path):
    def compare(engine_slides, version_slides):
        live = transformers.Qwen2Config(use_sliding_window=engine_slides, max_window_layers=24)
        live.save_pretrained(tmp_path)
        given = transformers.Qwen2Config(use_sliding_window=version_slides, max_window_layers=21)
        Settings(live, str(tmp_path), None)._compare(given.to_json_string().encode(), 1)

    compare(False, False)
    for slides in [(True, True), (True, False), (False, True)]:
        with pytest.raises(reshard.InvalidArgument, match="of another model"):
            compare(*slides)
