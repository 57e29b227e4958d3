"""An engine takes settings that differ from its own only if its operator allows them."""

import copy
import shlex
from functools import partial

import pytest
import torch
import transformers

import reshard
from reshard._engines.settings import Settings
from reshard.torch import Publisher

pytestmark = pytest.mark.filterwarnings("ignore")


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


def follow_the_advice(monkeypatch, check, match):
    """The flag that the refusal prints must be all that it takes."""
    with pytest.raises(reshard.InvalidArgument, match=match) as refusal:
        check()
    (flag,) = shlex.split(str(refusal.value).rpartition("start it with ")[2])
    monkeypatch.setenv(*flag.split("=", 1))
    check()


@pytest.mark.parametrize(
    "lone",
    [
        {"is_causal": False},
        {"sliding_window": None},
        {"partial_rotary_factor": 0.5},
        {"gain": 3, "trained by": "our team's"},
        {"ps_version": "v1"},
        {"router_jitter_noise": 0.1},
        {"token_dropout": True},
        {"head": {"gains": [1, 2]}},
    ],
)
def test_a_setting_that_one_side_lacks_must_be_allowed(tmp_path, monkeypatch, lone):
    sides = [({}, lone), (lone, {})]
    for it in sides:
        follow_the_advice(monkeypatch, partial(compare_llamas, tmp_path, *it), next(iter(lone)))
    # The second flag has kept the first one's words.
    compare_llamas(tmp_path, *sides[0])


def test_an_allowance_covers_one_value_of_one_setting(tmp_path, monkeypatch):
    monkeypatch.setenv("RESHARD_ALLOW", 'gain=3 model_type="mistral"')
    compare_llamas(tmp_path, {}, {"gain": 3, "_step": 7})
    for other in [{"gain": 30}, {"boost": 3}, {"gain": 3, "rms_norm_eps": 0.5}]:
        with pytest.raises(reshard.InvalidArgument, match="of another model"):
            compare_llamas(tmp_path, {}, other)
    settings = Settings(transformers.LlamaConfig(), str(tmp_path), None)
    with pytest.raises(reshard.InvalidArgument, match="sliding_window=4096"):
        settings._compare(transformers.MistralConfig().to_json_string().encode(), 1)


def test_the_longest_context_is_compared_only_if_rope_computes_with_it(tmp_path):
    longer, dynamic = {"max_position_embeddings": 9000}, {"rope_type": "dynamic", "factor": 2.0}
    compare_llamas(tmp_path, {}, longer)
    with pytest.raises(reshard.InvalidArgument, match="max_position_embeddings=9000"):
        compare_llamas(tmp_path, {"rope_parameters": dynamic}, {"rope_parameters": dynamic} | longer)


def test_a_layer_in_a_folder_of_its_own_must_be_the_engines(store, model, tmp_path, monkeypatch):
    def check(changes):
        files = {name: it for name, it in (own | changes).items() if it is not None}
        Publisher(store, model, {"w": torch.ones(1)}, files=files).publish().wait()
        settings.check(store, model, store.info(model), None)

    live, layer, pooling = transformers.BertConfig(), "2_Dense/model.safetensors", "1_Pooling/config.json"
    own = {"config.json": live.to_json_string(), layer: "one", pooling: '{"mean": true}'}
    own["modules.json"] = '[{"path": ""}, {"path": "1_Pooling"}, {"path": "2_Dense"}]'
    for name, text in own.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    settings = Settings(live, str(tmp_path), None)
    for same in (
        {},
        {pooling: '{"mean":true}', "other/config.json": "{}"},
        {"modules.json": None, layer: None},
    ):
        check(same)
    for name, other in ((layer, None), (pooling, '{"mean": false}'), (layer, "two")):
        with pytest.raises(reshard.InvalidArgument, match=f"its {name} isn't"):
            check({name: other})
    follow_the_advice(monkeypatch, partial(check, {layer: "two"}), layer)
