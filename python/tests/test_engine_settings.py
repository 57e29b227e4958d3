"""An engine takes settings that differ from its own only if its operator allows them."""

import copy
import shlex
from functools import partial

import pytest
import transformers

import reshard
from reshard._engines.settings import Settings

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
