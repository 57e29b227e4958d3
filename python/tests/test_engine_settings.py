"""An engine takes settings that differ from its own only if its operator allows them."""

import contextlib
import copy
import json
import shlex
from functools import partial

import numpy as np
import pytest
import tokenizers
import torch
import transformers
from known import known_bug

import reshard
from reshard._engines import starting
from reshard._engines.settings import Settings
from reshard._files import file_shards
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


def compare(folder, kind, ours, theirs):
    (live := kind(**copy.deepcopy(ours))).save_pretrained(folder)
    given = kind(**copy.deepcopy(ours | theirs))
    Settings(live, str(folder), None)._compare(given.to_json_string().encode(), 1)


SCORES = {"architectures": ["LlamaForSequenceClassification"], "id2label": {0: "good", 1: "bad"}}


@pytest.mark.parametrize(
    ("kind", "ours", "theirs"),
    [
        ("Llama", SCORES, {"problem_type": "regression"}),
        ("Llama", SCORES, {"problem_type": "multi_label_classification"}),
        ("Llama", SCORES | {"problem_type": "regression"}, {"problem_type": None}),
        ("Llama", SCORES, {"id2label": {0: "bad", 1: "good"}}),
        ("Llama", SCORES, {"architectures": ["LlamaForTokenClassification"]}),
        (
            "Bert",
            {"sentence_transformers": {"activation_fn": "torch.nn.modules.linear.Identity"}},
            {"problem_type": "single_label_classification"},
        ),
        ("XLMRoberta", {}, {"pad_token_id": 0}),
        ("LongcatFlash", {}, {"eos_token_id": 7}),
    ],
)
def test_a_label_or_a_token_that_shows_in_answers_is_compared(tmp_path, monkeypatch, kind, ours, theirs):
    check = partial(compare, tmp_path, getattr(transformers, f"{kind}Config"), ours, theirs)
    follow_the_advice(monkeypatch, check, next(iter(theirs)))


def test_what_trainers_set_by_themselves_passes_if_it_changes_no_answer(tmp_path):
    tokens = {"pad_token_id": 3, "bos_token_id": None, "eos_token_id": 7}
    compare(
        tmp_path, transformers.LlamaConfig, SCORES, tokens | {"problem_type": "single_label_classification"}
    )
    compare(tmp_path, transformers.LlamaConfig, {}, tokens | SCORES)


def tokenizer(words="abc", template="{{ messages }}", eos="a", **more):
    core = tokenizers.Tokenizer(tokenizers.models.WordLevel({it: at for at, it in enumerate(words)}, "a"))
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=core, eos_token=eos, chat_template=template, **more
    )


def saved(folder, text=None, stops=1, **sampling):
    """A model's small files. `stops` are those of both configs."""
    transformers.LlamaConfig(eos_token_id=stops).save_pretrained(folder)
    transformers.GenerationConfig(eos_token_id=stops, do_sample=True, **sampling).save_pretrained(folder)
    if text is not None:
        text.save_pretrained(folder)
    return {it.relative_to(folder).as_posix(): it.read_bytes() for it in folder.rglob("*.*")}


def check_version(store, model, folder, files):
    with store.writer(model, [reshard.Shard("weight", np.zeros(1)), *file_shards(files)]) as writer:
        writer.publish().wait()
    settings = Settings(transformers.LlamaConfig(), str(folder), None)
    with contextlib.closing(settings.files):
        settings.check(store, model, store.info(model), None)


@pytest.mark.parametrize(
    ("name", "changes"),
    [
        ("eos_token_id=0,2", {"stops": 2}),
        ("eos_token_id=1,2", {"text": tokenizer(eos="c")}),
        ("temperature=0.5", {"temperature": 0.5}),
        ("skip_special_tokens=False", {"skip_special_tokens": False}),
        ("chat_template=", {"text": tokenizer(template="{{ messages[0] }}")}),
        ("tokenizer=", {"text": tokenizer("acb")}),
    ],
)
def test_a_replica_that_took_its_files_from_the_store_refuses_others(
    store, model, tmp_path, monkeypatch, name, changes
):
    for folder in (own := tmp_path / "checkpoint", taken := tmp_path.joinpath(*starting.FOLDERS, "hash")):
        saved(folder, tokenizer())
    files = saved(tmp_path / "version", **changes)
    check_version(store, model, own, files)
    follow_the_advice(monkeypatch, partial(check_version, store, model, taken, files), f"{name}.*restart")


def test_a_stop_that_only_the_config_had_is_new_to_vllm(store, model, tmp_path, monkeypatch):
    files = saved(taken := tmp_path.joinpath(*starting.FOLDERS, "hash"), stops=[1, 2])
    transformers.GenerationConfig(eos_token_id=1).save_pretrained(taken)
    check = partial(check_version, store, model, taken, files)
    follow_the_advice(monkeypatch, check, "generation_config.eos_token_id=1,2")


@pytest.mark.parametrize("in_one_file", [False, True])
def test_named_chat_templates_are_compared_wherever_they_are_saved(
    store, model, tmp_path, monkeypatch, in_one_file
):
    templates = {"default": "{{ messages }}", "tool_use": "{{ tools }}"}
    saved(
        taken := tmp_path.joinpath(*starting.FOLDERS, "hash"),
        tokenizer(template=None if in_one_file else templates),
    )
    if in_one_file:
        listed = [{"name": name, "template": it} for name, it in templates.items()]
        config = json.loads((file := taken / "tokenizer_config.json").read_text())
        file.write_text(json.dumps(config | {"chat_template": listed}))
    check_version(store, model, taken, saved(tmp_path / "same", tokenizer(template=templates)))
    files = saved(tmp_path / "other", tokenizer(template=templates | {"tool_use": "{{ tools[0] }}"}))
    follow_the_advice(monkeypatch, partial(check_version, store, model, taken, files), "chat_template=")


def test_a_trainer_may_save_the_same_tokenizer_and_stops_in_its_own_way(store, model, tmp_path):
    for at, start in enumerate([tokenizer(), None]):
        saved(taken := tmp_path.joinpath(*starting.FOLDERS, str(at)), start)
        padded = tokenizer(pad_token="a", padding_side="left")
        files = saved(tmp_path / "version", padded, stops=[0, 1], temperature=1.0)
        check_version(store, model, taken, files)
    check_version(store, model, taken, {"config.json": (taken / "config.json").read_bytes()})


@known_bug("version-without-a-config-is-judged-by-its-tensors", pytest.fail.Exception, "DID NOT RAISE")
def test_a_version_without_a_config_is_not_taken_for_any_model_of_its_shapes(store, model, tmp_path):
    saved(tmp_path)
    with pytest.raises(reshard.InvalidArgument):
        check_version(store, model, tmp_path, {})
