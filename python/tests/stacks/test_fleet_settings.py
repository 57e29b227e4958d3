"""No engine may refuse the config of a trainer that has loaded the engine's own checkpoint."""

import copy
import json
from contextlib import nullcontext

import pytest
import torch
import transformers
from every_family import CLASSES
from known import known_bug
from vllm.transformers_utils.config import get_config

import reshard
from reshard._engines.settings import Settings
from reshard.torch import Publisher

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


def compare_llamas(folder, ours, theirs):
    (live := transformers.LlamaConfig(**copy.deepcopy(ours))).save_pretrained(folder)
    given = transformers.LlamaConfig(**copy.deepcopy(theirs))
    Settings(live, str(folder), None)._compare(given.to_json_string().encode(), 1)


@pytest.mark.parametrize(
    "lone", [{"is_causal": False}, {"sliding_window": 8}, {"partial_rotary_factor": 0.5}]
)
def test_a_setting_that_one_side_lacks_differs_if_the_model_looks_for_it(tmp_path, lone):
    for sides in [({}, lone), (lone, {})]:
        with pytest.raises(reshard.InvalidArgument, match=f"of another model.*{next(iter(lone))}"):
            compare_llamas(tmp_path, *sides)


def test_one_side_may_lack_a_label_or_a_setting_that_is_at_its_fallback(tmp_path):
    lone = {"is_causal": True, "sliding_window": None, "partial_rotary_factor": 1.0, "trained_by": "us"}
    (tmp_path / "modeling_own.py").write_text("config.trained_by if hasattr(config, 'trained_by') else 'us'")
    compare_llamas(tmp_path, {}, lone)
    compare_llamas(tmp_path, lone, {})
    (tmp_path / "modeling_own.py").write_text("getattr(self.config, 'trained_by', 'them')")
    with pytest.raises(reshard.InvalidArgument, match="trained_by"):
        compare_llamas(tmp_path, {}, lone)


def test_one_side_may_spell_out_the_attention_that_its_layers_have_anyway(tmp_path):
    full, sliding = ({"layer_types": [f"{it}_attention"] * 32} for it in ("full", "sliding"))
    window = {"sliding_window": 8}
    compare_llamas(tmp_path, {}, full)
    compare_llamas(tmp_path, full, {})
    compare_llamas(tmp_path, window, window | sliding)
    with pytest.raises(reshard.InvalidArgument, match=r"of another model.*layer_types"):
        compare_llamas(tmp_path, window, window | full)
    (tmp_path / "modeling_own.py").write_text("getattr(config, 'layer_types', in_turns(config))")
    with pytest.raises(reshard.InvalidArgument, match=r"of another model.*layer_types"):
        compare_llamas(tmp_path, {}, full)


@pytest.mark.parametrize(
    ("code", "like_none"),
    [
        ("getattr(config, 'gain', (config.hidden_size // 256) ** -0.5)", 0.25),
        ("getattr(self.config, 'gain', (1, 2))", [1, 2]),
        ("config.gain if hasattr(config, 'gain') else config.num_hidden_layers", 32),
        ("True if not hasattr(config, 'gain') else config.gain", True),
        ("getattr(config, 'gain', usual_gain(config))", None),
        ("if hasattr(config, 'gain'):\n    logits *= config.gain", None),
    ],
)
def test_a_setting_whose_fallback_is_computed_differs_unless_it_is_known_not_to(tmp_path, code, like_none):
    (tmp_path / "modeling_own.py").write_text(code)
    compare_llamas(tmp_path, {}, {"gain": like_none})
    for sides in [({}, {"gain": 3}), ({"gain": 3}, {})]:
        with pytest.raises(reshard.InvalidArgument, match=r"of another model.*gain"):
            compare_llamas(tmp_path, *sides)


def test_the_code_that_a_version_brings_is_searched_too(store, model, tmp_path):
    (live := transformers.LlamaConfig()).save_pretrained(tmp_path)
    settings, config = Settings(live, str(tmp_path), None), transformers.LlamaConfig(gain=3).to_json_string()

    def check(code):
        files = {"config.json": config, "modeling_own.py": code, "modeling_empty.py": ""}
        Publisher(store, model, {"weight": torch.ones(1)}, files=files).publish().wait()
        settings.check(store, model, store.info(model), None)

    check("getattr(config, 'gain', 3)")
    with pytest.raises(reshard.InvalidArgument, match=r"of another model.*gain=3"):
        check("getattr(config, 'gain', 1)")


@pytest.mark.parametrize(
    ("body", "refused"),
    [
        ("gain: float = 1.0", [3]),
        ("def __init__(self, size, gain=1, other=3): self.gain = gain", [3]),
        ("def __init__(self, *, gain=1): self.gain = gain", [3]),
        ("def __init__(self, **kwargs): self.gain = kwargs.pop('gain', 1)", [3]),
        ("pass", [1, 3]),
        ("def __init__(self, size=1): self.gain = size * 3", [1, 3]),
        ("gain: float = float('inf')", [1, 3]),
    ],
)
def test_an_imported_setting_falls_back_on_what_its_class_declares(store, model, tmp_path, body, refused):
    (live := transformers.LlamaConfig()).save_pretrained(tmp_path)
    settings = Settings(live, str(tmp_path), None)
    code = {"modeling_own.py": "x *= self.config.gain", "configuration_own.py": f"class OwnConfig:\n {body}"}
    for gain in (1, 3):
        files = code | {"config.json": transformers.LlamaConfig(gain=gain, label=1).to_json_string()}
        Publisher(store, model, {"weight": torch.ones(1)}, files=files).publish().wait()
        with pytest.raises(reshard.InvalidArgument, match="gain=") if gain in refused else nullcontext():
            settings.check(store, model, store.info(model), None)


@known_bug("engine-serves-a-config-that-only-the-version-has", certain=True)
def test_so_does_one_that_only_the_trainers_code_looks_for(tmp_path):
    with pytest.raises(reshard.InvalidArgument, match="gain"):
        compare_llamas(tmp_path, {}, {"gain": 3})


def test_the_longest_context_is_compared_only_if_rope_computes_with_it(tmp_path):
    longer, dynamic = {"max_position_embeddings": 9000}, {"rope_type": "dynamic", "factor": 2.0}
    compare_llamas(tmp_path, {}, longer)
    with pytest.raises(reshard.InvalidArgument, match="max_position_embeddings=9000"):
        compare_llamas(tmp_path, {"rope_parameters": dynamic}, {"rope_parameters": dynamic} | longer)
