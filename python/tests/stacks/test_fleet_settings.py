"""No engine may refuse the config of a trainer that has loaded the engine's own checkpoint."""

import json

import pytest
import transformers
from every_family import CLASSES
from vllm.transformers_utils.config import get_config

import reshard
from reshard._engines.settings import Settings

pytestmark = pytest.mark.filterwarnings("ignore")


def test_each_familys_config_passes_from_a_trainer_unless_that_adds_a_setting(tmp_path):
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
        (settings := Settings(live, str(folder), None))._compare(published.encode(), 1)
        with pytest.raises(reshard.InvalidArgument, match=r"RESHARD_ALLOW=gain=3$"):
            settings._compare(json.dumps(json.loads(published) | {"gain": 3}).encode(), 1)
        compared.append(family)
    assert len(compared) > 0.8 * len(CLASSES) and {"falcon_h1", "hy_v4"} <= set(compared)
