"""A trainer and a real `vllm serve` on two tensor-parallel ranks."""

import asyncio
import itertools
import json
import re
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import requests
import torch
import urllib3
from conftest import listed
from test_following import until
from vllm.distributed.weight_transfer import ModuleSource
from vllm.entrypoints.generate.beam_search.online import BeamSearchOnlineMixin
from vllm.logprobs import Logprob
from vllm.outputs import CompletionOutput, WeightVersionSpan
from vllm.sampling_params import BeamSearchParams

import reshard
from reshard.torch import Publisher
from reshard.vllm import _labels

from . import least_step, trainers
from .models import llama, save
from .pair import Pair
from .server import balancer, serving

pytestmark = pytest.mark.xdist_group("vllm-server")

PROMPT = [5, 17, 400, 23, 999]
#: The prefix cache keeps whole blocks of 128 tokens.
LONG_PROMPT = list(range(3, 303))
TRAINER_RECIPE, OFFLINE_RECIPE = re.findall(
    r"```python\n(from vllm.*?)```",
    (Path(__file__).parents[3] / "docs/guides/stacks.md").read_text(),
    re.DOTALL,
)


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    folder = tmp_path_factory.mktemp("llama")
    save(llama(0), folder)
    (folder / "chat_template.jinja").write_text("{% for it in messages %}{{ it.content }} {% endfor %}")
    return folder


@pytest.fixture(scope="module")
def server(cluster, checkpoint):
    # It is what "mp" stands for. Ray's executor, which needs GPUs, is the same under yet another name.
    executor = "--distributed-executor-backend", "vllm.v1.executor.multiproc_executor.MultiprocExecutor"
    with serving(checkpoint, "--tensor-parallel-size", "2", *executor) as server:
        server.cold_start = server.checksums()
        yield server


@pytest.fixture(scope="module")
def pair(cluster, tmp_path_factory):
    pair = Pair()
    try:
        pair.run(trainers.join, tmp_path_factory.mktemp("pair") / "meeting")
        yield pair
    finally:
        pair.stop()


@pytest.fixture
def trainer():
    return llama(1)


@pytest.fixture
def engine(server, model, trainer):
    engine = trainers.engine(0, server.url, model, ModuleSource(trainer))
    yield engine
    engine.shutdown()


def test_the_server_takes_each_version_exactly(server, store, model, trainer, engine):
    for step, seed in enumerate((1, 2, 0), 1):
        trainer.load_state_dict(llama(seed).state_dict())
        assert not server.answers_as(trainer, PROMPT)
        version = engine.send_weights()
        assert server.answers_as(trainer, PROMPT)
        assert (server.version(), store.info(model, version).step) == (str(version), step)
        assert (server.checksums() == server.cold_start) == (seed == 0)
        store.wait_applied(model, version, count=1)
        assert [it.version for it in store.readers(model)] == [version]


def test_the_server_answers_from_one_version_at_a_time_while_it_stages_and_loads(server, trainer, engine):
    expected = []
    for seed in (1, 2):
        trainer.load_state_dict(llama(seed).state_dict())
        engine.send_weights()
        expected.append(server.answer(PROMPT))
    done, answers = threading.Event(), []

    def ask():
        while not done.is_set():
            answers.append(server.answer(PROMPT))

    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(ask)
        try:
            for turn in range(6):
                trainer.load_state_dict(llama(1 + turn % 2).state_dict())
                version = engine.stage_weights()
                workers = server.post("collective_rpc", method="reshard_staging", args=[str(version)])
                assert [it["staging"] for it in workers["results"]] == [False] * 2
                seen = len(answers)
                while len(answers) < seen + 2 and not asking.done():
                    done.wait(0.01)
                assert answers[-1] == expected[(turn + 1) % 2]
                assert engine.send_weights() == version
        finally:
            done.set()
        asking.result()
    assert {expected.index(answer) for answer in answers} == {0, 1}


def test_a_route_that_vllm_doesnt_label_names_its_versions_if_it_is_asked(server, engine):
    version = str(engine.send_weights(60))
    asked = {"input": "5 17", "max_output_tokens": 3, "ignore_eos": True}
    assert "weight_versions" not in server.post("v1/responses", **asked)
    asked["return_weight_versions"] = True
    lines = requests.post(f"{server.url}/v1/responses", json=asked | {"stream": True}).text.splitlines()
    *_, last = (json.loads(it.removeprefix("data: ")) for it in lines if it.startswith("data: {"))
    for answer in (server.post("v1/responses", **asked), last):
        assert answer["weight_versions"] == [
            {"index": 0, "version": version, "step": 60, "start": 0, "end": 3}
        ]


@pytest.mark.parametrize("background", [False, True])
def test_a_stored_response_names_the_version_that_made_it(server, engine, background):
    version = str(engine.send_weights(60))
    asked = {"input": "5 17", "max_output_tokens": 3, "ignore_eos": True, "return_weight_versions": True}
    url = f"{server.url}/v1/responses/{server.post('v1/responses', **asked, background=background)['id']}"
    until(lambda: requests.get(url).json()["output"])
    engine.send_weights(70)
    spans = [{"index": 0, "version": version, "step": 60, "start": 0, "end": 3}]
    assert requests.get(url).json()["weight_versions"] == spans
    assert [requests.get(url, headers={"X-Reshard-Min-Step": it}).status_code for it in ("60", "70")] == [
        200,
        503,
    ]


@pytest.mark.parametrize(
    ("message", "asks"),
    [
        ({"text": '{"type": "session.update", "return_weight_versions": true}'}, True),
        ({"body": urllib3.encode_multipart_formdata({"return_weight_versions": "True"})[0]}, True),
        ({"body": urllib3.encode_multipart_formdata({"return_weight_versions": "false"})[0]}, False),
    ],
)
def test_a_recordings_form_or_a_websockets_message_can_ask_too(message, asks):
    asyncio.run((request := _labels._Request(mock.AsyncMock(return_value=message))).receive())
    assert request.asks == asks


BEAMS = {"max_tokens": 3, "n": 2, "use_beam_search": True, "ignore_eos": True, "return_weight_versions": True}


def test_a_beam_search_names_its_versions(server, engine):
    span = {"version": str(engine.send_weights(60)), "step": 60, "start": 0, "end": 3}
    answer = server.post("invocations", prompt=["5 17", "9"], **BEAMS)
    assert answer["weight_versions"] == [{"index": it, **span} for it in range(4)]
    chat = server.post("v1/chat/completions", messages=[{"role": "user", "content": "5 7"}], **BEAMS)
    choices = server.post("v1/completions", prompt="5 17", logprobs=1, **BEAMS)["choices"] + chat["choices"]
    assert [it["weight_versions"] for it in choices] == [[span]] * 4


def test_a_beams_spans_follow_its_own_ancestors():
    class Engine:
        """Of one step's beams, only the one that ends in 1 runs on version "new"."""

        input_processor = mock.Mock(generation_config_fields={})

        async def generate(self, prompt, *_, **__):
            version = "new" if prompt["prompt_token_ids"][-1] == 1 else "old"
            step = CompletionOutput(0, "", [1], 0, [{1: Logprob(-1), 2: Logprob(-1.5)}])
            step.weight_versions = [WeightVersionSpan(version, 0, 1)]
            yield SimpleNamespace(outputs=[step])

    async def search():
        _labels._watch_beams()
        route = BeamSearchOnlineMixin()
        route.engine_client, route.renderer = Engine(), mock.Mock()
        route.renderer.get_tokenizer().eos_token_id = 0
        prompt = {"type": "token", "prompt_token_ids": [5]}
        return [it async for it in route.beam_search(prompt, "id", BeamSearchParams(4, max_tokens=2))]

    (result,) = asyncio.run(search())
    spans = {tuple(it.token_ids): list(map(astuple, it.weight_versions)) for it in result.outputs}
    mixed, old = [("old", 0, 1), ("new", 1, 2)], [("old", 0, 2)]
    assert spans == {(1, 1): mixed, (1, 2): mixed, (2, 1): old, (2, 2): old}


def test_a_missing_version_leaves_the_server_as_it_was(server, trainer, engine):
    version = engine.send_weights()
    before = server.checksums()
    server.post("start_weight_update")
    with pytest.raises(requests.HTTPError):
        server.post("update_weights", update_info={"version": version + 1})
    assert server.post("collective_rpc", method="has_incomplete_weight_update") == {"results": ["False"] * 2}
    assert (server.checksums(), server.version()) == (before, str(version))
    assert server.answers_as(trainer, PROMPT)
    trainer.load_state_dict(llama(0).state_dict())
    engine.send_weights()
    assert server.checksums() == server.cold_start


@pytest.mark.parametrize("is_named", [False, True])
def test_so_does_one_that_was_removed_after_the_workers_had_staged_it(
    server, store, model, trainer, engine, is_named
):
    version = engine.send_weights()
    trainer.load_state_dict(llama(2).state_dict())
    removed = engine.stage_weights()
    if is_named:
        server.post("init_weight_transfer_engine", init_info={"model": model, "version": removed})
    store.remove(model, removed)
    server.post("start_weight_update")
    with pytest.raises(requests.HTTPError):
        server.post("update_weights", update_info={"version": removed})
    assert server.version() == str(version)


def test_the_server_works_on_after_each_kind_of_failed_call(server, model, trainer, engine):
    engine.send_weights()
    before = server.checksums()
    stranger = trainers.engine(0, server.url, model, ModuleSource(llama(3, hidden_size=128)))
    calls = [
        stranger.send_weights,
        lambda: server.post("finish_weight_update"),
        lambda: server.post("start_draft_weight_update"),
        lambda: server.post("collective_rpc", method="reshard_staging", args=["latest"]),
        lambda: server.post("update_weights", update_info={"version": 1}),
        lambda: server.post("init_weight_transfer_engine", init_info={"model": model, "version": 99}),
        lambda: server.post("init_weight_transfer_engine", init_info={"modle": model}),
    ]
    for call in calls:
        with pytest.raises(requests.HTTPError):
            call()
        assert server.checksums() == before
        assert server.answers_as(trainer, PROMPT)
    stranger.shutdown()


@pytest.mark.parametrize("calls", [1, 2])
def test_an_update_that_a_dead_trainer_left_open_blocks_no_other(server, model, engine, calls):
    version = engine.send_weights()
    for path, body in [
        ("start_weight_update", {}),
        ("update_weights", {"update_info": {"version": version}}),
    ][:calls]:
        server.post(path, **body)
    successor = trainers.engine(0, server.url, model, ModuleSource(llama(0)))
    successor.send_weights()
    successor.shutdown()
    assert server.checksums() == server.cold_start


def test_a_failed_send_does_not_load_what_a_dead_trainer_left_open(server, model, trainer, engine):
    engine.send_weights()
    before = server.checksums(), server.version()
    trainer.load_state_dict(llama(2).state_dict())
    abandoned = engine.stage_weights()
    server.post("start_weight_update")
    server.post("update_weights", update_info={"version": abandoned})
    engine._staged = abandoned + 1
    with pytest.raises(requests.HTTPError):
        engine.send_weights()
    assert (server.checksums(), server.version()) == before
    engine.send_weights()
    assert server.answers_as(trainer, PROMPT)


def test_a_trainer_whose_update_was_taken_over_leaves_the_right_label(server, store, model, engine):
    engine.send_weights()
    other, finish, theirs, labels = llama(2), engine.client.finish_weight_update, [], []

    def overtaken(label):
        with Publisher(store, model, other) as publisher:
            theirs.append(publisher.publish().wait())
        server.post("update_weights", update_info={"version": theirs[0]})
        try:
            finish(label)
        finally:
            labels.append(server.version())

    engine.client.finish_weight_update = overtaken
    with pytest.raises(reshard.Conflict, match="another trainer"):
        engine.send_weights()
    assert [*labels, server.version()] == [str(theirs[0])] * 2 and server.answers_as(other, PROMPT)


def test_the_label_follows_the_weights_and_not_the_caller(server, store, model, trainer, engine):
    loaded, staged = engine.send_weights(), engine.stage_weights()
    server.post("start_weight_update")
    with pytest.raises(requests.HTTPError):
        server.post("finish_weight_update", weight_version=str(staged))
    with pytest.raises(requests.HTTPError):
        server.post("update_weight_version", new_version="best")
    server.post("update_weight_version", new_version=str(loaded))
    assert server.version() == str(loaded)

    server.post("start_weight_update")
    server.post("update_weights", update_info={"version": staged})
    server.post("finish_weight_update")
    assert server.version() == str(staged)

    server.post("collective_rpc", method="reload_weights")
    assert (server.version(), server.checksums()) == ("unknown", server.cold_start)
    listed(store, model, {store.readers(model)[0].name: None})


def test_a_proxy_of_the_engines_own_user_lends_its_callers_no_token_and_repeats_no_call(
    server, model, trainer
):
    sent = []

    def route(path, body):
        sent.append((path, body))
        reply = requests.post(server.url + path, body, headers={"content-type": "application/json"})
        return reply.status_code, reply.content

    with balancer(route) as url:
        reply = requests.post(f"{url}/init_weight_transfer_engine", json={"init_info": {"model": model}})
        assert reply.status_code == 403
        engine = trainers.engine(0, url, model, ModuleSource(trainer))
        assert str(engine.send_weights()) == server.version()
        engine.shutdown()
    assert {route(*it)[0] for it in sent.copy() if b"proof" in it[1]} == {401}


def test_an_address_that_reaches_several_replicas_is_refused(server, model, trainer):
    turns, replicas = itertools.count(), [1]

    def route(path, body):
        """The second replica is the first with another identity."""
        reply = requests.post(server.url + path, body, headers={"content-type": "application/json"})
        if next(turns) % replicas[0] and reply.ok and path == "/collective_rpc":
            return 200, json.dumps(
                {"results": [{**it, "engine": "2"} for it in reply.json()["results"]]}
            ).encode()
        return reply.status_code, reply.content

    with balancer(route) as url:
        engine = trainers.engine(0, url, model, ModuleSource(trainer))
        version, replicas[0] = engine.send_weights(), 2
        for call in (engine.send_weights, lambda: trainers.engine(0, url, model, ModuleSource(trainer))):
            with pytest.raises(reshard.InvalidArgument, match="reaches several replicas"):
                call()
        engine.shutdown()
    assert server.version() == str(version)


def test_a_sticky_balancer_that_moves_the_trainer_is_refused_while_the_first_replica_runs(
    server, store, model, trainer
):
    identity = {"engine": "first", "rank": "first"}

    def route(path, body):
        """The first replica is the second with another identity."""
        reply = requests.post(server.url + path, body, headers={"content-type": "application/json"})
        if reply.ok and path == "/collective_rpc":
            return 200, json.dumps({"results": [it | identity for it in reply.json()["results"]]}).encode()
        return reply.status_code, reply.content

    with balancer(route) as url, mock.patch("reshard.vllm.trainer.REPLACED_ENDS_S", 0, create=True):
        engine = trainers.engine(0, url, model, ModuleSource(trainer))
        first = store._listing(model, "first")
        first.set(version := engine.send_weights())
        store.wait_applied(model, version, names=["first"])
        identity.clear()
        with pytest.raises(reshard.InvalidArgument, match="first would keep its old weights"):
            engine.send_weights()
        del first
        until(lambda: all(it.name != "first" for it in store.readers(model)))
        assert str(engine.send_weights()) == server.version()
        engine.shutdown()


def test_a_send_misses_a_replica_that_a_sticky_balancer_gives_only_to_others(server, store, model, trainer):
    def route(path, body):
        reply = requests.post(server.url + path, body, headers={"content-type": "application/json"})
        return reply.status_code, reply.content

    # This is the most that the cluster knows of such a replica, and an evaluator looks the same.
    hidden = store._listing(model, "hidden")
    hidden.set(None)
    listed(store, model, {"hidden": None})
    with balancer(route) as url:
        engine = trainers.engine(0, url, model, ModuleSource(trainer))
        assert str(engine.send_weights()) == server.version()
        engine.shutdown()
        assert {it.name: it.version for it in store.readers(model)}["hidden"] is None


@pytest.mark.parametrize("call", ["update_weights", "init_weight_transfer_engine"])
def test_the_server_answers_while_a_call_waits_for_the_cluster(server, model, own_cluster, call):
    init = {"model": model, "url": own_cluster.url, "timeout": 60}
    with reshard.connect(own_cluster.url) as store:
        for seed in (0, 1):
            with Publisher(store, model, llama(seed)) as publisher:
                publisher.publish().wait()

    def load(version):
        server.post("start_weight_update")
        server.post("update_weights", update_info={"version": version})
        server.post("finish_weight_update")

    def initialise_and_load(version):
        server.post("init_weight_transfer_engine", init_info={**init, "version": version})
        load(version)

    initialise_and_load(2)
    before = server.answer(PROMPT)
    with ThreadPoolExecutor(1) as pool:
        with own_cluster.paused():
            waiting = pool.submit(load if call == "update_weights" else initialise_and_load, 1)
            for _ in range(10):
                assert server.answer(PROMPT) == before and not waiting.done()
        waiting.result()
    assert (server.version(), server.checksums()) == ("1", server.cold_start)
    server.post("shutdown_weight_transfer_engine")


def test_a_sleeping_engines_weights_are_left_alone(server, trainer, engine):
    """On CPUs they stay where they are. On a GPU, to touch them would end the worker."""

    def planned_for():
        return {
            it["model"]
            for it in server.post("collective_rpc", method="reshard_staging", args=["0"])["results"]
        }

    before = server.checksums()
    server.post("sleep?level=1")
    try:
        version = engine.stage_weights()
        assert planned_for() == {None}
        with pytest.raises(requests.HTTPError, match="call wake_up"):
            engine.send_weights()
        assert planned_for() == {None}
        server.post("wake_up")
        server.post("start_weight_update")
        server.post("update_weights", update_info={"version": version})
        server.post("sleep?level=2")
        assert server.version() == "unknown"
        with pytest.raises(requests.HTTPError):
            server.post("finish_weight_update")
        assert server.checksums() == before
        server.post("wake_up?tags=weights")
        version = engine.send_weights()
    finally:
        server.post("wake_up")
    assert server.version() == str(version) and server.answers_as(trainer, PROMPT)


def test_a_server_that_has_forgotten_the_trainer_joins_again(server, trainer, engine):
    engine.send_weights()
    server.post("shutdown_weight_transfer_engine")
    trainer.load_state_dict(llama(0).state_dict())
    engine.send_weights()
    assert server.checksums() == server.cold_start


def test_a_server_that_was_given_to_another_model_never_loads_that_ones_number(
    server, model, trainer, engine
):
    other = trainers.engine(0, server.url, f"{model}-other", ModuleSource(llama(2)))
    engine.stage_weights()
    other.send_weights()
    other.shutdown()
    with pytest.raises(requests.HTTPError):
        engine.send_weights()
    engine.send_weights()
    assert server.answers_as(trainer, PROMPT)


def test_an_old_label_does_not_pass_for_a_number_of_the_next_model(server, model, trainer, engine):
    loaded = engine.send_weights()
    server.post("init_weight_transfer_engine", init_info={"model": f"{model}-other"})
    server.post("start_weight_update")
    with pytest.raises(requests.HTTPError):
        server.post("finish_weight_update", weight_version=str(loaded))
    assert engine.send_weights() == loaded + 1 and server.answers_as(trainer, PROMPT)


def test_a_trainer_on_another_cluster_is_refused(server, model, trainer, engine, monkeypatch, own_cluster):
    """`own_cluster` comes last, since it becomes the default of later connections."""
    monkeypatch.setenv("RESHARD_ENGINE_TOKEN", server.token["X-Reshard-Token"])
    for _ in range(2):
        engine.send_weights()
    before = server.checksums(), server.version()
    stranger = trainers.engine(0, server.url, model, ModuleSource(llama(2)), url_of_cluster=own_cluster.url)
    # The workers have the first number only in their cluster, and the second in their buffers too.
    for _ in range(2):
        with pytest.raises(requests.HTTPError):
            stranger.send_weights()
        assert (server.checksums(), server.version()) == before
    stranger.shutdown()
    trainer.load_state_dict(llama(0).state_dict())
    engine.send_weights()
    assert server.checksums() == server.cold_start


@pytest.mark.parametrize("source", [trainers.sharded, trainers.Whole, trainers.Columns, trainers.Stages])
def test_two_ranks_send_any_source_without_gathering(server, pair, model, source):
    for seed in (1, 0):
        first, second = pair.run(trainers.send, server.url, model, source, seed)
        assert str(first) == str(second) == server.version()
        assert (server.checksums() == server.cold_start) == (seed == 0)


def test_a_buffer_in_which_the_ranks_differ_is_the_first_ranks(server, pair, store, model):
    for seed in (1, 0):
        pair.run(trainers.send, server.url, model, trainers.counting, seed)
        assert (server.checksums() == server.cold_start) == (seed == 0)
    assert store.get(model, "tokens_seen") == 100


def test_a_parameter_that_becomes_a_buffer_between_two_sends_is_marked(server, pair, store, model):
    pair.run(trainers.send_after_a_parameter_becomes_a_buffer, server.url, model, 0)
    assert server.checksums() == server.cold_start and store.get(model, "tokens_seen") == 100


def test_an_fsdp2_module_is_sent_after_a_forward_pass(server, pair, model):
    pair.run(trainers.send_after_a_forward_pass, server.url, model, 0)
    assert server.version() == "2" and server.checksums() == server.cold_start


def test_a_failure_on_one_rank_raises_on_both_and_the_next_send_works(server, pair, model):
    for errors in pair.run(trainers.send_after_failures, server.url, model, -1):
        assert len(errors) == 2 and "iter_full" in errors[0] and "update_weights" in errors[1]
    assert server.checksums() == server.cold_start


def test_a_module_that_is_sharded_or_cast_between_two_sends_is_sent(server, pair, model):
    first, second = pair.run(trainers.send_after_changes, server.url, model, 0)
    assert first == second == sorted(set(first)) and server.version() == str(first[-1])
    assert server.checksums() == server.cold_start


def test_a_late_rank_is_given_up_on_and_the_next_send_works(server, pair, model):
    pair.run(trainers.send_with_a_late_rank, server.url, model, 0)
    assert server.checksums() == server.cold_start


def test_a_sync_waits_for_a_save_that_outlasts_its_timeout(server, pair, model, tmp_path):
    pair.run(trainers.send_behind_saves, server.url, model, 0, tmp_path)
    assert server.version() == "1" and server.checksums() == server.cold_start


def test_an_endless_timeout_is_no_limit(server, pair, model):
    for seed in (1, 0):
        pair.run(trainers.send_without_a_limit, server.url, model, seed)
        assert (server.checksums() == server.cold_start) == (seed == 0)


def test_staging_gives_up_on_a_paused_server(server, trainer, engine):
    engine.send_weights()
    trainer.load_state_dict(llama(0).state_dict())
    stage = engine._stage

    def hastily(version):
        with mock.patch.object(engine._init, "timeout", 2), server.paused():
            stage(version)

    with mock.patch.object(engine, "_stage", hastily), pytest.raises(reshard.Timeout, match="answered"):
        engine.stage_weights()
    engine.send_weights()
    assert server.checksums() == server.cold_start


def test_the_prefix_cache_outlives_an_update_only_if_the_caller_keeps_it(server, trainer, engine):
    for seed in (1, 2):
        trainer.load_state_dict(llama(seed).state_dict())
        engine.send_weights()
        assert server.answers_as(trainer, LONG_PROMPT)
    trainer.load_state_dict(llama(1).state_dict())
    server.post("pause?mode=keep&clear_cache=false")
    engine.send_weights(60)
    server.post("resume")
    assert not server.answers_as(trainer, LONG_PROMPT)
    assert "kept the caches" in least_step.complete(server, 60).text
    engine.send_weights(70)
    assert server.answers_as(trainer, LONG_PROMPT) and least_step.complete(server, 70).ok


def test_a_running_request_goes_on_from_the_new_weights_alone(server, trainer, engine):
    engine.send_weights()
    old = llama(1)
    trainer.load_state_dict(llama(2).state_dict())
    engine.stage_weights()
    asked = {"prompt": PROMPT, "max_tokens": 500, "ignore_eos": True, "temperature": 0, "stream": True}
    asked |= {"logprobs": 0, "return_tokens_as_token_ids": True}
    tokens, found = [], []

    def read(events, count):
        for _ in range(count):
            step = json.loads(next(events).removeprefix(b"data: "))["choices"][0]["logprobs"]
            tokens.extend(int(it.removeprefix("token_id:")) for it in step["tokens"])
            found.extend(step["token_logprobs"])

    @torch.no_grad()
    def are_from(model):
        expected = model(torch.tensor([PROMPT + tokens])).logits[0, len(PROMPT) - 1 : -1].log_softmax(1)
        return (expected[range(len(tokens)), tokens] - torch.tensor(found)).abs() < 0.1

    with requests.post(f"{server.url}/v1/completions", json=asked, stream=True) as reply:
        events = filter(None, reply.iter_lines())
        read(events, 1)
        engine.send_weights()
        while are_from(old)[-5:].any():
            read(events, 5)
    assert are_from(old)[0] and (are_from(old) | are_from(trainer)).all()


def test_a_trainer_can_have_running_requests_finish_first(server, model, trainer):
    engine = trainers.engine(0, server.url, model, ModuleSource(trainer), running="finish")
    engine.send_weights()
    engine.stage_weights()
    asked = {"prompt": PROMPT, "max_tokens": 100, "ignore_eos": True, "return_weight_versions": True}
    with requests.post(f"{server.url}/v1/completions", json=asked | {"stream": True}, stream=True) as reply:
        next(events := filter(None, reply.iter_lines()))
        engine.send_weights()
        *_, last, _ = events
    engine.shutdown()
    (choice,) = json.loads(last.removeprefix(b"data: "))["choices"]
    assert [it["version"] for it in choice["weight_versions"]] == ["1"] and server.version() == "2"


def test_the_recipe_leaves_no_old_weights_in_the_prefix_cache(server, trainer, engine):
    engine.send_weights()
    assert server.answers_as(trainer, LONG_PROMPT)
    trainer.load_state_dict(llama(2).state_dict())
    names = {"model": trainer, "rank": 0, "step": 7, "url": server.url}
    exec(TRAINER_RECIPE, names)
    names["engine"].shutdown()
    assert server.answers_as(trainer, LONG_PROMPT)


def test_the_recipe_for_an_engine_in_this_process_runs(store, checkpoint, trainer):
    with Publisher(store, "policy", trainer) as publisher:
        publisher.publish()
    options = "enforce_eager=True, max_model_len=512, kv_cache_memory_bytes=10**8"
    options += ", distributed_executor_backend='uni'"
    program = f"""
import functools, os, reshard, vllm
os.environ["VLLM_ENABLE_V1_MULTIPROCESSING"] = "0"
vllm.LLM = functools.partial(vllm.LLM, {options})
checkpoint, store = {str(checkpoint)!r}, reshard.connect()
{OFFLINE_RECIPE}
(output,) = llm.generate({{"prompt_token_ids": {PROMPT}}}, vllm.SamplingParams(max_tokens=1, temperature=0))
print("token", *output.outputs[0].token_ids)
"""
    output = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert f"token {trainer(torch.tensor([PROMPT])).logits[0, -1].argmax()}\n" in output
