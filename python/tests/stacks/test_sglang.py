"""A real SGLang on two tensor-parallel ranks, which starts with no weights and follows a trainer."""

import asyncio
import copy
import json
import pkgutil
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import pytest
import requests
import torch
from conftest import COMMAND
from sglang.srt.disaggregation.utils import MetadataBuffers
from sglang.srt.managers import io_struct
from sglang.srt.utils.weight_versions import compute_weight_version_spans
from starlette.applications import Starlette
from starlette.middleware import Middleware
from starlette.responses import PlainTextResponse
from starlette.routing import Route, WebSocketRoute
from starlette.testclient import TestClient
from test_following import until

import reshard
from reshard._engines.least_step import Weights, weights_of
from reshard.sglang import _openai, _pauses, _prefills, _rank
from reshard.sglang._calls import ReshardCall
from reshard.sglang._running import Requests
from reshard.sglang._serving import Replica
from reshard.torch import Publisher

from . import least_step, models, running, turmoil
from .models import nudge, save
from .sglang_server import serving

pytestmark = pytest.mark.xdist_group("sglang")

PROMPT = list(range(3, 43))
UP = "model.layers.1.mlp.up_proj.weight"
#: Changes to a model's tensors, where None leaves one out, and what the error must name.
MISFITS = {
    "a short vector": ({"model.norm.weight": torch.ones(7)}, "'model.norm.weight'"),
    "a large matrix": ({UP: torch.ones(1024, 256)}, f"'{UP}'"),
    "a small matrix": ({UP: torch.ones(384, 256)}, "up_proj.weight'"),
    "no fused part": ({UP: None}, "'model.layers.1.mlp.gate_up_proj.weight'"),
    "no vector": ({"model.norm.weight": None}, "no tensor for the engine's 'model.norm.weight'"),
    "another layer": ({UP.replace("1", "2"): torch.ones(512, 256)}, "'model.layers.2.mlp.up_proj.weight'"),
    "an untied head": ({"lm_head.weight": torch.ones(1024, 256)}, "are tied in the engine"),
    "FP8": ({UP: torch.ones(512, 256).to(torch.float8_e4m3fn)}, "isn't in the engine's format"),
}


def llama(seed: int) -> torch.nn.Module:
    """On CPUs, SGLang's ranks can't share a KV head."""
    return models.llama(seed, num_key_value_heads=2)


def is_ready(server) -> bool:
    return requests.get(f"{server.url}/ready").ok


def publish_changed(store, model, tensors, changes, **options) -> int:
    tensors = {name: it for name, it in {**tensors, **changes}.items() if it is not None}
    with Publisher(store, model, tensors, **options) as publisher:
        return publisher.publish().wait()


def refusal(follower, version: int) -> str:
    def is_decided() -> bool:
        status = follower.status()
        assert status.version != version
        errors.append(status.error or "")
        # A first check can keep starved ranks silent. That decides nothing, and the follower tries again.
        return f"version {version} of" in errors[-1] and "haven't answered" not in errors[-1]

    errors = []
    until(is_decided)
    return errors[-1]


def refuses_each_misfit(store, model, follower, but: str = "") -> None:
    for changes, named in (it for name, it in MISFITS.items() if name != but):
        assert named in refusal(follower, publish_changed(store, model, llama(2).state_dict(), changes))


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    save(llama(0), folder := tmp_path_factory.mktemp("llama"))
    (folder / "model.safetensors").unlink()
    (folder / "chat_template.jinja").write_text("{% for it in messages %}{{ it.content }} {% endfor %}")
    with serving(folder, "--load-format=dummy", "--tp-size=2", "--enable-response-store") as server:
        yield server


@pytest.fixture
def trainer():
    return llama(1).bfloat16()


@pytest.fixture
def publish(store, model, trainer):
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        yield lambda: publisher.publish().wait()


def test_an_engine_that_has_never_had_weights_is_unready_and_refuses_what_doesnt_fit(server, store, model):
    """This comes first, since a load tells the engine what its tensors are."""
    for path in ("health", "health_generate", "ready"):
        assert requests.get(f"{server.url}/{path}").json()["message"] == "no follower has called yet"
    with pytest.raises(requests.HTTPError, match="503"):
        server.answer(PROMPT)
    before, follower = server.checksums(), store.follow(model, server.url)
    refuses_each_misfit(store, model, follower, but="an untied head")
    assert server.checksums() == before
    # This one is refused only after its read, so the engine first loads the noise that it learns from.
    # Its weights are others than the misfits', so that it can't hide a write of theirs.
    untied = publish_changed(store, model, llama(3).state_dict(), MISFITS["an untied head"][0])
    assert "are tied" in refusal(follower, untied)
    before = server.checksums()
    refuses_each_misfit(store, model, follower)
    version = publish_changed(
        store, model, llama(2).state_dict(), {"model.norm.weight": None}, frozen=["model.norm"]
    )
    assert "the engine has no weights there" in refusal(follower, version)
    assert not is_ready(server) and server.checksums() == before


def test_a_version_whose_config_computes_otherwise_is_refused(server, store, model, trainer, publish):
    trainer.config.rope_parameters["rope_theta"] = 1e6
    assert "rope_theta=1000000.0" in refusal(store.follow(model, server.url), publish())


def test_each_rank_takes_the_changes_to_its_own_boxes_and_forgets_its_caches(
    server, store, model, trainer, publish
):
    follower = store.follow(model, server.url, name="replica")
    follower.wait(publish())
    size = store.info(model).nbytes
    assert size * 0.99 < follower.status().last_update.received_bytes < size * 1.1
    assert server.answers_as(trainer, PROMPT) and server.generate(PROMPT, 1)["cached_tokens"] > 0
    with server.under_load() as versions:
        nudge(trainer, by=0.3)
        assert store.wait_applied(model, publish(), names=["replica"]) == ["replica"]
    assert versions == {"1", "2"} and server.generate(PROMPT, 1)["cached_tokens"] == 0
    follower.wait(2)
    assert is_ready(server) and server.answers_as(trainer, PROMPT) and server.version() == "2"
    assert follower.status().last_update.received_bytes < size / 10
    assert server.post("v1/completions", model="it", prompt=PROMPT)["metadata"]["weight_version"] == "2"


def test_a_version_that_doesnt_fit_is_named_and_the_engine_serves_on(server, store, model, publish):
    follower = store.follow(model, server.url)
    follower.wait(good := publish())
    store.pin(model, good, "good")
    before = server.checksums()
    with server.under_load() as versions:
        refuses_each_misfit(store, model, follower)
    assert versions == {"1"} and server.checksums() == before
    follower.wait(store.revert(model, good))
    assert is_ready(server) and server.checksums() == before


def test_a_request_goes_on_with_the_new_version_and_a_callers_pause_stays(
    server, store, model, trainer, publish
):
    follower = store.follow(model, server.url)
    follower.wait(publish())
    body = {
        "input_ids": PROMPT,
        "stream": True,
        "sampling_params": {"max_new_tokens": 2000, "ignore_eos": True},
    }
    lines = filter(None, requests.post(f"{server.url}/generate", json=body, stream=True).iter_lines())
    infos = (json.loads(it.removeprefix(b"data:"))["meta_info"] for it in lines if b"[DONE]" not in it)
    next(infos)
    server.post("pause_generation", mode="in_place")
    nudge(trainer)
    assert "can't drop its KV cache" in refusal(follower, publish())
    server.post("pause_generation", mode="retract")
    follower.wait(2)
    assert not is_ready(server)
    server.post("continue_generation", torch_empty_cache=False)
    assert server.versions_of_an_answer() == ["2"]
    follower.wait(publish())
    assert server.versions_of_an_answer() == ["3"]
    server.post("abort_request", abort_all=True)
    *chunks, last = infos
    assert [it["version"] for it in last["weight_versions"]] == ["1", "2", "3"]
    for chunk in chunks:
        end = chunk["completion_tokens"]
        spans = [it | {"end": min(it["end"], end)} for it in last["weight_versions"] if it["start"] < end]
        assert (chunk["weight_versions"], chunk["weight_version"]) == (spans, spans[-1]["version"])


@pytest.mark.parametrize(
    ("route", "asked"),
    [
        ("completions", {"prompt": PROMPT}),
        ("chat/completions", {"messages": [{"role": "user", "content": "5 7"}]}),
    ],
)
def test_openais_routes_label_every_choice_and_chunk(server, store, model, publish, route, asked):
    store.follow(model, server.url).wait(publish())
    body = {"model": "it", "n": 2, "max_tokens": 3, "ignore_eos": True, **asked}
    spans = [{"index": it, "version": "1", "start": 0, "end": 3} for it in range(2)]
    whole = {"weight_version": "1", "weight_versions": spans}
    assert server.post(f"v1/{route}", **body)["metadata"] == whole
    body |= {"stream": True, "stream_options": {"include_usage": True}}
    *events, end = filter(None, requests.post(f"{server.url}/v1/{route}", json=body).text.split("\n\n"))
    *chunks, usage = (json.loads(it.removeprefix("data: ")) for it in events)
    assert end == "data: [DONE]" and usage["metadata"] == whole
    assert {it["metadata"]["weight_version"] for it in chunks} == {"1"}
    last = {it["choices"][0]["index"]: it["metadata"]["weight_versions"] for it in chunks}
    assert [{"index": index, **span} for index, (span,) in sorted(last.items())] == spans


@pytest.mark.parametrize(
    ("route", "asked"),
    [
        ("v1/responses", {"input": "5 17", "max_output_tokens": 8, "metadata": {"team": "ours"}}),
        ("v1/messages", {"messages": [{"role": "user", "content": "5 17"}], "max_tokens": 3}),
        ("api/generate", {"prompt": "5 17", "options": {"num_predict": 3}}),
        ("v1/score", {"query": [5, 17], "items": [[3], [4]], "label_token_ids": [7, 8]}),
    ],
)
def test_every_other_route_names_the_version_too(server, store, model, publish, route, asked):
    store.follow(model, server.url).wait(publish())
    body = {"model": requests.get(f"{server.url}/v1/models").json()["data"][0]["id"], **asked}
    answers = [server.post(route, **body, stream=False)]
    assert answers[0].get("metadata") == asked.get("metadata")
    if route != "v1/score":
        lines = requests.post(f"{server.url}/{route}", json=body | {"stream": True}).text.splitlines()
        answers.append([json.loads(it.removeprefix("data: ")) for it in lines if it.endswith("}")][-1])
    for answer in answers:
        assert answer["weight_version"] == "1"
        assert [it["version"] for it in answer["weight_versions"]] == ["1"] * len(asked.get("items", [0]))


@pytest.mark.parametrize("how", [{}, {"background": True}, {"stream": True}])
def test_so_does_a_stored_response(server, store, model, publish, how):
    (follower := store.follow(model, server.url)).wait(publish())
    body = {"model": requests.get(f"{server.url}/v1/models").json()["data"][0]["id"], "input": "5 17"}
    answer = requests.post(f"{server.url}/v1/responses", json=body | {"max_output_tokens": 8} | how).text
    url = f"{server.url}/v1/responses/{re.search('resp_[0-9a-f]+', answer)[0]}"
    until(lambda: requests.get(url).json()["status"] not in ("queued", "in_progress"))
    follower.wait(publish())
    for stored in (requests.get(url).json(), requests.post(f"{url}/cancel").json()):
        assert [stored["weight_version"], *(it["version"] for it in stored["weight_versions"])] == ["1", "1"]


def test_plain_text_and_a_websockets_messages_name_their_versions():
    """These are the routes of models of speech, of which the tests have none."""

    async def results():
        for at, version in enumerate("778"):
            yield {"meta_info": {"id": at, "weight_version": version}}

    async def transcribe():
        return len([it async for it in _openai.watch(results(), None, None)])

    async def text(_):
        return PlainTextResponse(str(await transcribe()))

    async def session(socket):
        await socket.accept()
        await socket.send_json({"type": "created"})
        await socket.send_json({"words": await transcribe()})

    def labelled(app):
        return lambda scope, receive, send: app(scope, receive, _openai.labelling(scope, send))

    client = TestClient(
        Starlette(routes=[Route("/", text), WebSocketRoute("/", session)], middleware=[Middleware(labelled)])
    )
    assert ((answer := client.get("/")).text, answer.headers["x-weight-versions"]) == ("3", '["7", "8"]')
    with client.websocket_connect("/") as socket:
        assert socket.receive_json() == {"type": "created"}
        assert socket.receive_json() == {"words": 3, "weight_versions": [{"version": it} for it in "78"]}


def test_an_answer_has_the_label_of_the_choice_that_ended_last():
    infos = [{"weight_version": it, "e2e_latency": at} for it, at in [("7", 1), ("5", 3), ("7", 2)]]
    _openai.label_answer(answer := SimpleNamespace(), None, None, [{"meta_info": it} for it in infos])
    assert answer.metadata["weight_version"] == "5"
    assert [it["version"] for it in answer.metadata["weight_versions"]] == ["7", "5", "7"]


def test_a_new_followers_name_lists_the_replica_without_a_load(server, store, model, publish):
    publish()
    for name in ("old", "new"):
        with store.follow(model, server.url, name=name) as follower:
            assert follower.wait() == 1 and (follower.status().last_update is None) == (name == "new")
            store.wait_applied(model, 1, names=[name], timeout=120)


@pytest.mark.parametrize("order", ["LUlu", "LUul", "ULlu", "ULul", "Lul"])
def test_a_scheduler_runs_only_once_a_loads_pause_and_a_users_have_both_ended(order):
    """A capital begins the load's or the user's pause, and a small letter ends it."""
    scheduler, runs = SimpleNamespace(runs=True), []
    for letter in order:
        request = SimpleNamespace(rid=_pauses.LOAD if letter in "Ll" else None, ends=letter.islower())
        hook = _pauses.resume if request.ends else _pauses.pause
        hook(lambda it, asked: setattr(it, "runs", asked.ends), scheduler, request)
        runs.append(scheduler.runs)
    assert runs == [False] * (len(order) - 1) + [True]


@pytest.fixture
def rank(monkeypatch):
    """One with a stand-in for its scheduler, and any version staged."""
    monkeypatch.setattr(_rank, "Served", mock.Mock())
    monkeypatch.setattr(_rank, "models_of", lambda _: torch.nn.ModuleList())
    monkeypatch.setattr(_rank.Rank, "_ready", lambda *_: (mock.Mock(kept=frozenset()), None, mock.Mock()))
    return _rank.Rank(mock.MagicMock())


def test_a_load_counts_only_once_its_pause_has_ended(rank, monkeypatch):
    """Its HTTP process may die at any step, and the follower must then load again."""
    for version in (1, 2):
        rank.resume()
        rank.pause("recompute")
        rank.load(["policy", version, "it", None, None, 60])
    assert rank.reported == ("policy", 1, "it")
    monkeypatch.setattr(_rank, "ABANDONED_S", -1)
    rank.check_pause()
    assert rank.reported is None
    rank.resume()
    assert rank.reported == ("policy", 2, "it")


def test_requests_that_wait_for_a_grammar_keep_no_cache_from_a_flush(rank):
    grammars = rank._scheduler.grammar_manager
    grammars.grammar_queue = ["a request"]
    rank._scheduler.flush_cache = lambda **_: not grammars.grammar_queue
    rank.clear(["policy", 1, "it", None, None, 60])
    assert grammars.grammar_queue == ["a request"]


def test_a_request_that_comes_in_a_loads_pause_waits_for_its_end():
    state, request = SimpleNamespace(), mock.Mock(_pauses.NEW_WORK[-1])
    steps = [
        [ReshardCall(method="pause", arguments=("keep",))],
        [request],
        [ReshardCall(method="resume")],
        [request],
    ]
    taken = [_pauses.add_requests(state, it)[0][1] for it in steps]
    assert [request in it for it in taken] == [False, False, True, True]


def test_a_kv_caches_storage_must_confirm_that_it_is_cleared(rank):
    rank._scheduler.tree_cache.clear_storage_backend.return_value = False
    with pytest.raises(reshard.Unavailable, match="storage"):
        rank.clear(["policy", 1, "it", None, None, 60])


def test_a_kv_caches_storage_must_be_allowed(rank, monkeypatch):
    memory = SimpleNamespace(enable_flexkv=False, enable_unified_cache_external_linker=False)
    monkeypatch.setattr(_rank, "get_memory", lambda: memory)
    rank._scheduler.weight_updater._session, rank._scheduler.enable_lmcache = None, False
    with pytest.raises(reshard.InvalidArgument, match="RESHARD_ALLOW=cache=HiCacheStorage"):
        rank._check_writable()
    monkeypatch.setenv("RESHARD_ALLOW", "cache=HiCacheStorage")
    rank._check_writable()


@pytest.mark.parametrize(
    ("prefilled_by", "spans"),
    [
        (Weights("2", 20, 20, model="policy"), [("2", 20, 0, 4)]),
        (Weights("1", 0, 0, model="policy"), [("1", 0, 0, 1), ("2", 20, 1, 4)]),
        (Weights("2", 20, 20, model="other"), [("unknown", None, 0, 1), ("2", 20, 1, 4)]),
        (Weights("default"), [("unknown", None, 0, 1), ("2", 20, 1, 4)]),
    ],
)
def test_a_decoder_names_the_version_that_has_prefilled(monkeypatch, prefilled_by, spans):
    """The transfer itself needs GPUs, so both servers have the same buffers."""
    assert all(map(pkgutil.resolve_name, (_prefills.SENDING, _prefills.RECEIVING)))
    buffers, own = MetadataBuffers(2, 8, torch.float32, 1), Weights("2", 20, 20, model="policy")
    req = SimpleNamespace(metadata_buffer_index=1, output_ids=[], weight_version_events=[])
    buffers.bootstrap_room[1, 0] = 7
    monkeypatch.setattr(_prefills, "_present", iter([prefilled_by, own]).__next__)
    _prefills.send(None, buffers, req)
    queue, waiting = (
        SimpleNamespace(metadata_buffers=buffers),
        SimpleNamespace(req=req, metadata_buffer_index=1),
    )
    _prefills.receive(lambda *_: req.output_ids.append(5), queue, waiting)
    found = compute_weight_version_spans(req.weight_version_events, own.tag(), 4)
    assert [(*weights_of(it.version)[:2], it.start, it.end) for it in found] == spans


def test_all_questions_that_come_during_a_step_go_in_one_message():
    async def ask() -> list:
        with mock.patch("reshard.sglang._serving.get_parallel"):
            replica = Replica(mock.MagicMock())
        replica._schedulers = mock.AsyncMock(return_value=[mock.Mock(first_tokens=[])])
        await asyncio.gather(*(replica.recall() for _ in range(50)), replica.remember("a note"))
        return [it.args[0].note for it in replica._schedulers.call_args_list]

    assert asyncio.run(ask()) == ["a note"]


@pytest.mark.parametrize(("tag", "waits"), [("default", True), (Weights("7").tag(), False)])
def test_only_a_first_version_waits_for_a_warm_up(tag, waits):
    (manager := mock.MagicMock()).server_status.name = "Starting"
    with mock.patch("reshard.sglang._serving.get_parallel"):
        replica = Replica(manager)
    replica._reports = mock.AsyncMock(return_value={"a rank": SimpleNamespace(tag=tag)})
    assert asyncio.run(replica._awaits_first_step()) == waits


def test_the_engine_serves_while_staging_waits_for_the_cluster(server, cluster, store, model, publish):
    with store.follow(model, server.url) as follower:
        follower.wait(publish())
    info = store.info(model, publish())
    update = {
        "model": model,
        "version": 2,
        "run": info.run,
        "time_ms": round(info.time * 1000),
        "timeout": 600,
    }
    update |= dict.fromkeys(["pin", "name", "step"])
    with ThreadPoolExecutor() as pool, cluster.paused():
        staging = pool.submit(server.post_signed, "reshard/stage", **update)
        assert [server.versions_of_an_answer() for _ in range(5)] == [["1"]] * 5 and not staging.done()
    assert "received_bytes" in staging.result() and server.versions_of_an_answer() == ["1"]
    headers = {"Authorization": server.credential}
    assert requests.post(f"{server.url}/reshard/apply", json=update, headers=headers).status_code == 403
    server.post_signed("reshard/apply", **update)
    assert server.versions_of_an_answer() == ["2"]


@pytest.mark.parametrize("choice", ["keep", "recompute", "finish"])
def test_running_requests_get_the_choice_and_later_ones_no_old_prefix(server, store, model, trainer, choice):
    running.check(server, store, model, trainer, choice)


def test_a_version_that_is_rolled_back_while_requests_finish_is_not_loaded(server, store, model, trainer):
    running.check_a_rollback_while_requests_finish(server, store, model, trainer)


@pytest.mark.parametrize("kind", ["beams", "embeddings"])
def test_a_load_waits_for_a_request_that_sglang_cannot_compute_again(kind):
    asked = mock.Mock(io_struct.TokenizedGenerateReqInput, input_embeds=None)
    asked.sampling_params = SimpleNamespace(beam_width=None)
    plain, state = copy.copy(asked), SimpleNamespace()
    begun = mock.Mock(beam_group=None, input_embeds=None, finished=lambda: False)
    if kind == "beams":
        asked.sampling_params, begun.beam_group = SimpleNamespace(beam_width=2), object()
    else:
        asked.input_embeds = begun.input_embeds = [[1.0]]
    assert Requests(mock.Mock(request_lists=lambda: {"running": [begun]})).unresumable() == [begun]
    hold, resume = ReshardCall(method="hold", arguments=("recompute",)), ReshardCall(method="resume")
    with mock.patch.object(_pauses, "get_disagg"):
        assert _pauses.add_requests(state, [hold, asked, plain])[0][1] == [hold, plain]
        assert asked in _pauses.add_requests(state, [resume])[0][1]


def test_no_answer_is_older_than_the_step_that_it_demands(server, store, model, trainer):
    least_step.check(server, store, model, trainer)


def test_each_token_is_the_work_of_the_version_that_it_names_under_faults(
    server, cluster, store, model, trainer
):
    turmoil.check(server, cluster, store, model, trainer)


def test_the_command_follows_a_pin_back_and_undoes_the_engines_own_reload(
    server, store, model, trainer, publish, tmp_path
):
    store.pin(model, publish(), "live")
    nudge(trainer, by=0.3)
    with store.follow(model, server.url) as follower:
        follower.wait(publish())
    command = [*COMMAND, "follow", model, "--pin=live", "--name=replica", f"--engine={server.url}"]
    save(other := llama(3), tmp_path)
    for _ in range(2):
        with subprocess.Popen(command) as follower:
            try:
                store.wait_applied(model, "live", names=["replica"])
                until(lambda: server.version() == "1")
            finally:
                follower.terminate()
        assert server.answers_as(llama(1), PROMPT)
        server.post("update_weights_from_disk", model_path=str(tmp_path), load_format="auto")
        assert server.answers_as(other, PROMPT) and server.versions_of_an_answer() == ["unknown"]
        until(lambda: not is_ready(server))
