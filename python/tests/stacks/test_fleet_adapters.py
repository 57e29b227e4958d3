"""A real `vllm serve` of an FP8 base model with slots for adapters, on two tensor-parallel ranks."""

import asyncio
import contextlib
import functools
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import peft
import pytest
import requests
import torch
from conftest import COMMAND
from vllm import LLM, SamplingParams
from vllm.distributed.weight_transfer import ModuleSource
from vllm.entrypoints.openai.models.serving import OpenAIServingModels
from vllm.entrypoints.serve.lora.protocol import LoadLoRAAdapterRequest
from vllm.lora.request import LoRARequest

import reshard
from reshard._engines.errand import Errand
from reshard._torch.peft.adapter_files import AdapterFiles
from reshard.torch import Publisher, iter_weights
from reshard.vllm import _adapter_calls, _adapters, _served_base

from . import trainers
from .models import save
from .server import serving
from .test_fleet_loading import dense

pytestmark = pytest.mark.xdist_group("fleet-adapters")

#: The prefix cache keeps whole blocks of 128 tokens.
PROMPT = list(range(3, 140))


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    plain, quantised = (tmp_path_factory.mktemp(it) for it in ("plain", "quantised"))
    save(dense(0), plain)
    with reshard.connect() as store:
        Publisher(store, "fp8-base", dense(0), names="checkpoint", quantize="fp8-block").publish().wait()
        # A quantised checkpoint is not the trainer's base, so the operator must allow that, for updates too.
        words = []
        for adapter in (lora(0), lora(0, target_modules=["lm_head"])):
            with AdapterFiles(store, publish(store, "of-fp8-base", adapter), None) as files:
                words.append(_served_base._word(files, _served_base.ANY))
    subprocess.run([*COMMAND, "export", "fp8-base", quantised], check=True)
    options = ["--tokenizer", plain, "--tensor-parallel-size", "2", "--enable-lora", "--max-cpu-loras", "2"]
    options.append("--enable-lora-embedding-modules")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
        patch.setenv("VLLM_ALLOW_RUNTIME_LORA_UPDATING", "1")
        patch.setenv("RESHARD_ALLOW", " ".join(words))
        patch.setenv("VLLM_RELOAD_MODE", "auto")
        with serving(quantised, *options, "--worker-extension-cls", "stacks.fp8_kernels.Worker") as server:
            patch.undo()
            yield server


def lora(seed: int, base=None, **changes):
    settings = {"r": 4, "target_modules": "all-linear", "init_lora_weights": False} | changes
    base = base or dense(0)
    torch.manual_seed(seed)
    return peft.get_peft_model(base, peft.LoraConfig(**settings))


def publish(store, model, adapter, **options) -> str:
    with Publisher(store, model, adapter, names="checkpoint", **options) as publisher:
        return f"reshard:{model}@{publisher.publish().wait()}"


def load(server, name, path) -> str | None:
    """It returns the reason for a refusal."""
    body = {"lora_name": name, "lora_path": str(path), "load_inplace": True}
    response = requests.post(f"{server.url}/v1/load_lora_adapter", json=body, headers=server.token)
    return None if response.ok else response.json()["error"]["message"]


def answer(server, name=None, prompt=PROMPT):
    options = {"model": name, "max_tokens": 1, "temperature": 0, "logprobs": 5}
    return server.post("v1/completions", prompt=prompt, **options)["choices"][0]["logprobs"]["top_logprobs"]


def cached_answer(server, name=None):
    """A cached prefix rounds otherwise than one that is computed."""
    return [answer(server, name) for _ in range(2)][1]


def test_each_version_of_an_adapter_answers_as_its_saved_folder_does(server, store, model, tmp_path):
    answers = [cached_answer(server)]
    for seed, changes in enumerate([{}, {"r": 8, "use_rslora": True, "alpha_pattern": {"v_proj": 3}}]):
        lora(seed, **changes).save_pretrained(tmp_path / str(seed))
        assert load(server, "folder", tmp_path / str(seed)) is None
        assert load(server, model, publish(store, model, lora(seed, **changes))) is None
        assert cached_answer(server, model) == cached_answer(server, "folder") not in answers
        answers.append(answer(server, model))


def test_more_adapters_than_fit_in_memory_serve_while_the_cluster_is_away(server, own_cluster, model):
    server.post("init_weight_transfer_engine", init_info={"model": model, "url": own_cluster.url})
    answers = {}
    with reshard.connect(own_cluster.url) as store:
        *paths, last = [publish(store, f"tenant-{seed}", lora(seed)) for seed in range(7)]
    for path in paths:
        assert load(server, path, path) is None
        answers[path] = answer(server, path, [5, 17])
    assert len(set(map(repr, answers.values()))) == len(paths)
    with ThreadPoolExecutor() as pool:
        with own_cluster.paused():
            loading = pool.submit(load, server, last, last)
            assert {it: answer(server, it, [5, 17]) for it in paths} == answers
            assert not loading.done()
        assert loading.result() is None
    server.post("shutdown_weight_transfer_engine")


def hits(server):
    lines = requests.get(f"{server.url}/metrics").text.splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith("vllm:prefix_cache_hits_total"))


def test_a_path_keeps_what_was_cached_for_it_only_while_it_is_the_same_version(
    server, store, own_cluster, model
):
    with reshard.connect(own_cluster.url) as other:
        assert (path := publish(store, model, lora(1))) == publish(other, model, lora(2))

    def is_cached_after_a_load():
        before = hits(server)
        assert load(server, model, path) is None
        answer(server, model)
        return hits(server) > before

    assert [is_cached_after_a_load() for _ in range(2)] == [False, True]
    server.post("init_weight_transfer_engine", init_info={"model": model, "url": own_cluster.url})
    try:
        assert [is_cached_after_a_load() for _ in range(2)] == [False, True]
    finally:
        server.post("shutdown_weight_transfer_engine")


@pytest.mark.parametrize("is_folder", [False, True])
def test_a_return_to_an_earlier_version_drops_what_was_cached_for_it(
    server, store, model, tmp_path, is_folder
):
    first, second = (publish(store, model, lora(seed)) for seed in (1, 2))
    if is_folder:
        lora(2).save_pretrained(second := tmp_path)
    before = hits(server)
    for path in (first, second, first):
        assert load(server, model, path) is None
        answer(server, model)
    assert hits(server) == before
    answer(server, model)
    assert hits(server) > before


def test_a_request_whose_adapter_is_replaced_goes_on_from_the_new_one_alone(server, store, model):
    old, new = (publish(store, model, lora(seed, lora_alpha=32)) for seed in (1, 2))
    assert load(server, model, old) is None
    asked = {"model": model, "logprobs": 0, "return_tokens_as_token_ids": True, "temperature": 0}
    stream = asked | {"prompt": PROMPT, "max_tokens": 350, "ignore_eos": True, "stream": True}
    with requests.post(f"{server.url}/v1/completions", json=stream, stream=True) as reply:
        lines = [next(events := filter(None, reply.iter_lines()))]
        server.post("pause?mode=keep&clear_cache=false")
        assert load(server, model, new) is None
        server.post("resume")
        lines += list(events)[:-1]
    steps = [json.loads(it.removeprefix(b"data: "))["choices"][0]["logprobs"] for it in lines]
    tokens = [int(it.removeprefix("token_id:")) for step in steps for it in step["tokens"]]
    found, errors = [it for step in steps for it in step["token_logprobs"]], []
    for at in range(-10, 0):
        (fresh,) = answer(server, model, PROMPT + tokens[:at])
        errors.append(abs(max(fresh.values()) - found[at]))
    print("errors", errors)
    assert sum(errors) / len(errors) < 0.05


def test_a_wrong_adapter_is_refused_and_the_old_one_serves_on(server, store, model):
    assert load(server, model, publish(store, model, lora(1))) is None
    before, config = cached_answer(server, model), {"r": 2, "lora_alpha": 8, "target_modules": []}
    for reason, adapter, settings in [
        ("max_lora_rank", lora(2, r=64), None),
        ("DoRA", lora(2, use_dora=True), None),
        ("peft_type='IA3'", peft.get_peft_model(dense(0), peft.IA3Config()), None),
        ("train it on the engine's base model", lora(2, dense(0, intermediate_size=256)), None),
        ("train it on the engine's base model", lora(2, dense(0, intermediate_size=1024)), None),
        ("no layer that takes a LoRA for 'model.layers.2", lora(2, dense(0, num_hidden_layers=3)), None),
        ("its config and the engine's layer make", lora(2), config),
        ("from_a_later_peft=True", lora(2), config | {"r": 4, "from_a_later_peft": True}),
        ("rms_norm_eps=0.5", lora(2, dense(0, rms_norm_eps=0.5)), None),
        ("another base model", lora(2, dense(1)), None),
        ("is no adapter", dense(0), None),
    ]:
        files = settings and {"adapter_config.json": json.dumps(settings)}
        assert reason in (load(server, model, publish(store, model, adapter, files=files)) or "")
        assert answer(server, model) == before
    assert "MODEL@NUMBER" in load(server, model, f"reshard:{model}")
    assert "999" in load(server, model, f"reshard:{model}@999")
    assert answer(server, model) == before


@pytest.mark.parametrize("layer", ["embed_tokens", "lm_head"])
def test_an_adapter_of_the_embedding_or_the_head_must_be_of_the_engines_own(
    server, store, model, tmp_path, layer
):
    (sound := lora(1, target_modules=[layer])).save_pretrained(tmp_path)
    assert load(server, "folder", tmp_path) is None
    assert load(server, model, publish(store, model, sound)) is None
    before = cached_answer(server, model)
    assert before == cached_answer(server, "folder") != cached_answer(server)

    (trained := dense(0)).lm_head.weight.data[-1] += 0.1
    for reason, base in [
        ("have the shapes", dense(0, hidden_size=128)),
        ("the engine's own weight", trained),
    ]:
        assert reason in (
            load(server, model, publish(store, model, lora(2, base, target_modules=[layer]))) or ""
        )
        assert answer(server, model) == before


def test_a_plain_trainer_updates_the_fp8_base_under_the_adapters(server, store, model):
    assert load(server, model, publish(store, f"{model}-lora", lora(1))) is None
    cold_start, trainer = [cached_answer(server, it) for it in (None, model)], dense(0)
    engine = trainers.engine(0, server.url, model, ModuleSource(trainer))
    for seed in (1, 0):
        trainer.load_state_dict(dense(seed).state_dict())
        engine.send_weights()
        answers = [cached_answer(server, it) for it in (None, model)]
        assert [new == old for new, old in zip(answers, cold_start, strict=True)] == [seed == 0] * 2
    engine.shutdown()

    # A trainer that quantises by itself is left to it.
    engine = trainers.engine(0, server.url, f"{model}-own", dict(iter_weights(store, model)))
    engine.send_weights()
    engine.shutdown()
    with pytest.raises(requests.HTTPError) as refusal:
        server.post("init_weight_transfer_engine", init_info={"model": f"{model}-lora", "version": 1})
    assert "is an adapter" in refusal.value.response.text
    assert cached_answer(server) == cold_start[0]


def flipped(base):
    base.model.layers[1].mlp.up_proj.weight.data.view(-1).view(torch.int16)[-1] ^= 1
    return base


def update_without_the_last_layer(server, store, model):
    tensors = {name: it for name, it in dense(0).named_parameters() if "layers.1." not in name}
    with Publisher(store, model, tensors, frozen=["model.layers.1"]) as publisher:
        version = publisher.publish().wait()
    server.post("init_weight_transfer_engine", init_info={"model": model})
    server.post("start_weight_update")
    server.post("update_weights", update_info={"version": version})
    server.post("finish_weight_update")


def test_an_adapters_base_must_be_the_checkpoint_and_then_the_last_update(
    store, model, tmp_path, monkeypatch
):
    monkeypatch.setenv("VLLM_ALLOW_RUNTIME_LORA_UPDATING", "1")
    monkeypatch.setenv("VLLM_RELOAD_MODE", "auto")
    save(dense(0), tmp_path)
    old, new = (publish(store, model, lora(1, it)) for it in (dense(0), flipped(dense(0))))
    options = "--enable-lora", "--tensor-parallel-size", "2", "--lora-modules", f"tutor={old}"
    with serving(tmp_path, *options) as server:
        assert re.search(
            r"another base model.*1\.mlp\.up_proj.*RESHARD_ALLOW=base=", load(server, "other", new)
        )
        before, base = cached_answer(server, "tutor"), dense(0)
        engine = trainers.engine(0, server.url, f"{model}-base", base)
        engine.send_weights()
        assert cached_answer(server, "tutor") == before

        flipped(base)
        engine.send_weights()
        engine.shutdown()
        with pytest.raises(requests.HTTPError) as refusal:
            answer(server, "tutor")
        assert "another base model" in refusal.value.response.text
        assert "another base model" in load(server, "other", old)
        assert [load(server, it, new) for it in ("other", "tutor")] == [None, None]
        assert cached_answer(server, "tutor") == cached_answer(server, "other") != cached_answer(server)

        def check_takes_only(sound, wrong):
            assert "another base model" in load(server, "other", wrong)
            assert load(server, "other", sound) is None

        # A frozen part stays that of the last version which had it, or of the checkpoint.
        update_without_the_last_layer(server, store, f"{model}-part")
        check_takes_only(new, old)
        server.post("collective_rpc", method="reload_weights")
        check_takes_only(old, new)
        update_without_the_last_layer(server, store, f"{model}-part")
        update_without_the_last_layer(server, store, f"{model}-part")
        store.remove(f"{model}-part", 2)
        check_takes_only(old, new)


def test_a_request_brings_its_adapter_and_a_wrong_one_fails_that_request_alone(
    store, model, tmp_path, monkeypatch
):
    monkeypatch.setenv("VLLM_WORKER_MULTIPROC_METHOD", "spawn")
    save(dense(0), tmp_path)
    lora(1).save_pretrained(tmp_path / "lora")
    options = {
        "enforce_eager": True,
        "max_model_len": 512,
        "kv_cache_memory_bytes": 10**8,
        "dtype": "bfloat16",
    }
    llm = LLM(str(tmp_path), enable_lora=True, weight_transfer_config={"backend": "reshard"}, **options)

    def generate(number, path, **options):
        request = path and LoRARequest(str(number), number, str(path), **options)
        return (
            llm.generate("5 17", SamplingParams(temperature=0), lora_request=request)[0].outputs[0].token_ids
        )

    try:
        path = publish(store, model, lora(1))
        with pytest.raises(Exception, match="max_lora_rank"):
            generate(4, publish(store, model, lora(1, r=64)))
        folded = publish(store, f"{model}-folded", lora(1, lora(2).merge_and_unload()))
        with pytest.raises(Exception, match="trained on another base model"):
            generate(5, folded)
        assert generate(1, path) == generate(2, tmp_path / "lora") != generate(3, None)
        with pytest.raises(Exception, match="another adapter has the id 1"):
            llm.llm_engine.engine_core.add_lora(LoRARequest("other", 1, publish(store, model, lora(2))))
        first, later = generate(1, path), publish(store, model, lora(2))
        assert generate(1, later, load_inplace=True) != first
        assert generate(1, path, load_inplace=True) == first

        llm.init_weight_transfer_engine({"init_info": {"model": f"{model}-base"}})
        publish(store, f"{model}-base", lora(2).merge_and_unload())
        llm.sleep(level=0)
        llm.enqueue("5 17", lora_request=LoRARequest("1", 1, path))
        llm.start_weight_update()
        llm.update_weights({"update_info": {"version": 1}})
        llm.finish_weight_update()
        llm.wake_up(["scheduling"])
        assert [it.outputs[0].finish_reason for it in llm.wait_for_completion()] == ["error"]
        assert generate(5, folded)
        assert not generate(1, path)

        llm.start_weight_update()
        llm.update_weights(
            {
                "update_info": {
                    "version": Publisher(store, f"{model}-base", dense(0), names="checkpoint")
                    .publish()
                    .wait()
                }
            }
        )
        llm.finish_weight_update()
        publish(store, f"{model}-base", dense(1))
        store.remove(f"{model}-base", 2)
        with pytest.raises(Exception, match="which it serves, is gone"):
            generate(6, path)
    finally:
        llm.llm_engine.engine_core.shutdown()


def test_an_allowance_covers_an_adapter_on_one_base(store, model, monkeypatch):
    monkeypatch.setattr(_served_base, "on_all_ranks", contextlib.nullcontext)
    monkeypatch.setattr(_served_base, "of_all_ranks", lambda it: [it])
    monkeypatch.setattr(_served_base, "place_in_replica", lambda: (0, 1))
    base = _served_base.ServedBase(SimpleNamespace(load_config=SimpleNamespace(load_format="dummy")))

    def check_on(seed):
        publish(store, f"{model}-base", dense(seed))
        base.take(None, f"{model}-base", store.info(f"{model}-base"))
        if base.must_read_for(files):
            base.read(None)
        base.check(files)

    with AdapterFiles(store, publish(store, model, lora(1)), None) as files:
        with pytest.raises(reshard.InvalidArgument) as refusal:
            check_on(1)
        monkeypatch.setenv("RESHARD_ALLOW", str(refusal.value).partition("RESHARD_ALLOW=")[2])
        check_on(1)
        with pytest.raises(reshard.InvalidArgument, match="another base model"):
            check_on(2)


def test_a_worker_loads_each_version_of_an_adapter_once(store, model, monkeypatch):
    monkeypatch.setattr(_adapters, "on_all_ranks", contextlib.nullcontext)
    monkeypatch.setattr(_adapters, "of_all_ranks", lambda it: [it])
    manager, loaded, added = mock.MagicMock(), [], []
    manager._load_adapter = lambda _: loaded.append(mock.MagicMock(id=1)) or loaded[-1]
    manager.add_adapter = lambda request: added.append(manager._load_adapter(request))
    adapters = _adapters.Adapters(
        manager,
        SimpleNamespace(
            cluster=lambda: (None, None),
            _run=lambda it: Errand(it).finish(),
            _settings=mock.Mock(),
            base=mock.Mock(),
        ),
    )
    for seed in (1, 2):
        adapters.add(LoRARequest("a", 1, publish(store, model, lora(seed)), load_inplace=True))
    assert added == loaded and len(loaded) == 2


def test_an_async_engine_loads_an_earlier_path_again():
    async def method(self, lora_request):
        return True

    engine = SimpleNamespace(vllm_config=SimpleNamespace(lora_config=True))
    engine.engine_core = SimpleNamespace(core_engines=[0])
    first, later = (
        functools.partial(method, engine, LoRARequest("a", 1, f"reshard:a@{it}", load_inplace=True))
        for it in (1, 2)
    )
    for call in (first, later):
        asyncio.run(_adapter_calls._add_async(engine, call))
    assert _adapter_calls._new_adapter(engine, first) is not None


def test_a_served_request_that_races_with_updates_undoes_none():
    async def add_lora(lora_request):
        return True

    async def look_up_and_update():
        models, found = OpenAIServingModels(engine, []), []
        for path in ("reshard:a@1", "reshard:a@2", "reshard:a@3"):
            call = LoadLoRAAdapterRequest(lora_name="a", lora_path=path, load_inplace=True)
            await models.load_lora_adapter(call)
            found.append(models.lora_requests["a"])
        return found

    _adapter_calls.extend_adapter_calls()
    engine = mock.MagicMock(add_lora=add_lora)
    engine.vllm_config.weight_transfer_config.backend = "reshard"
    assert [it.lora_path for it in asyncio.run(look_up_and_update())] == ["reshard:a@3"] * 3
