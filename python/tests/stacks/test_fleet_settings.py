"""No engine may refuse the config of a trainer that has loaded the engine's own checkpoint."""

import json

import pytest
import transformers
from every_family import CLASSES
from vllm.transformers_utils.config import get_config

import reshard
from reshard._engines.settings import Settings
from reshard._engines.text_settings import TextSettings

from .models import llava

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


#: Settings for images, as transformers 4 has saved them.
OLD_PROCESSORS = {
    "LlavaProcessor": {"image_processor_type": "CLIPImageProcessor", "size": 28, "crop_size": 28},
    "Qwen2VLProcessor": {
        "image_processor_type": "Qwen2VLImageProcessor",
        "min_pixels": 784,
        "max_pixels": 7840,
    },
}


@pytest.mark.parametrize("kind", OLD_PROCESSORS)
def test_a_trainer_may_save_a_processor_again_but_not_change_it(tmp_path, kind):
    def check(part):
        part.save_pretrained(folder := tmp_path / type(part).__name__)
        settings.check({it.name: it.read_bytes() for it in folder.iterdir()}, 2)

    llava(0, old := tmp_path / "old")
    for name in ("processor_config.json", "chat_template.jinja"):
        (old / name).unlink()
    (old / "preprocessor_config.json").write_text(
        json.dumps(OLD_PROCESSORS[kind] | {"processor_class": kind})
    )
    (old / "chat_template.json").write_text(json.dumps({"chat_template": "5 <image> 7"}))
    settings, processor = TextSettings(old), transformers.AutoProcessor.from_pretrained(old)
    assert type(processor).__name__ == kind
    check(processor)
    check(transformers.AutoTokenizer.from_pretrained(old))
    processor.image_processor.image_mean = [0.0] * 3
    with pytest.raises(reshard.InvalidArgument, match=r"RESHARD_ALLOW=processor=\w+$"):
        check(processor)
    (processor := transformers.AutoProcessor.from_pretrained(old)).chat_template = "7 <image> 5"
    with pytest.raises(reshard.InvalidArgument, match=r"RESHARD_ALLOW=chat_template=\w+$"):
        check(processor)
