"""A real `vllm serve` with two data-parallel engines and a token, which the tests' own calls lack."""

import contextlib
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import requests
from test_following import until

import reshard
from reshard.torch import Publisher

from . import trainers
from .models import save
from .server import serving
from .test_fleet_adapters import lora, publish
from .test_fleet_loading import dense
from .test_vllm_data_parallel import post_to

pytestmark = pytest.mark.xdist_group("fleet-access")

TOKEN = "the engine's"


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    save(dense(0), folder := tmp_path_factory.mktemp("dense"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("VLLM_CPU_SIM_MULTI_NUMA", "0")
        patch.setenv("VLLM_ALLOW_RUNTIME_LORA_UPDATING", "1")
        patch.setenv("VLLM_RELOAD_MODE", "auto")
        patch.setenv("RESHARD_ENGINE_TOKEN", TOKEN)
        with serving(folder, "--enable-lora", "--data-parallel-size=2", "--api-server-count=1") as server:
            patch.undo()
            yield server


def load(server, name, path, token=TOKEN) -> int:
    body = {"lora_name": name, "lora_path": path, "load_inplace": True}
    url = f"{server.url}/v1/load_lora_adapter"
    return requests.post(url, json=body, headers={"X-Reshard-Token": token}).status_code


def test_no_route_names_a_model_for_a_caller_without_the_token(server, store, model):
    path = publish(store, model, lora(0))
    for route, body in {
        "init_weight_transfer_engine": {"init_info": {"model": model}},
        "init_weight_transfer_engine%0A": {"init_info": {"model": model}},
        "update_weights": {"update_info": {"version": 1}},
        "shutdown_weight_transfer_engine": {},
        "collective_rpc": {"method": "init_weight_transfer_engine", "args": [{"model": model}]},
        "reshard/status": {"model": model, "pin": None, "stale": None, "leaving": True},
        "adapters": {"name": model, "src": path},
    }.items():
        assert requests.post(f"{server.url}/{route}", json=body).status_code == 403, route
    assert load(server, model, path, token=None) == 403 and load(server, model, path) == 200


def test_a_trainer_needs_the_token(server, store, model, monkeypatch):
    with pytest.raises(reshard.Denied, match="RESHARD_ENGINE_TOKEN"):
        trainers.engine(0, server.url, model, dense(1))
    monkeypatch.setenv("RESHARD_ENGINE_TOKEN", TOKEN)
    engine = trainers.engine(0, server.url, model, dense(1))
    store.wait_applied(model, engine.send_weights(), count=1)
    engine.shutdown()
    assert server.answers_as(dense(1), [5, 17, 400]) and len(store.readers(model)) == 1


def test_the_server_is_one_reader_under_its_present_followers_name(server, store, model, monkeypatch):
    monkeypatch.setenv("RESHARD_ENGINE_TOKEN", TOKEN)
    with Publisher(store, model, dense(0), names="checkpoint") as publisher:
        publisher.publish().wait()
    for name in ("old", "new"):
        with store.follow(model, server.url, name=name) as follower:
            assert follower.wait() == 1 and (follower.status().last_update is None) == (name == "new")
            store.wait_applied(model, 1, names=[name], timeout=120)
            until(lambda name=name: [it.name for it in store.readers(model)] == [name])


def nameless_files(core) -> set[str]:
    """A worker keeps each adapter that it has fetched in one."""
    links = set()
    for process in (core, *core.children(recursive=True)):
        for it in Path(f"/proc/{process.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                links.add(str(it.readlink()))
    return {it for it in links if it.startswith(tempfile.gettempdir()) and it.endswith("(deleted)")}


def test_an_unloaded_adapters_files_go_once_its_last_request_has_ended(server, store, model):
    had = nameless_files(root := psutil.Process(server._group))
    assert load(server, model, publish(store, model, lora(1))) == 200
    files = nameless_files(root) - had
    assert files
    asked = {"model": model, "prompt": [5, 17], "max_tokens": 100, "ignore_eos": True, "stream": True}
    lines = requests.post(f"{server.url}/v1/completions", json=asked, stream=True).iter_lines()
    next(lines)
    # A worker that lost the adapter in mid-request couldn't fetch it again.
    store.remove(model, 1)
    assert requests.post(f"{server.url}/v1/unload_lora_adapter", json={"lora_name": model}).ok
    assert b'"finish_reason":"length"' in b"".join(lines)
    until(lambda: not files & nameless_files(root))


def test_no_engine_swaps_an_adapter_that_another_cannot_fetch(server, store, model):
    def answer(engine):
        asked = {"model": model, "prompt": [5, 17], "max_tokens": 1, "temperature": 0, "logprobs": 5}
        return post_to(server, engine, "v1/completions", **asked)["choices"][0]["logprobs"]

    first, second = (publish(store, model, lora(seed)) for seed in (1, 2))
    assert load(server, model, first) == 200
    before = [answer(0), answer(1)]
    processes = psutil.Process(server._group).children(recursive=True)
    quick, slow = (next(it for it in processes if f"EngineCore_DP{at}" in it.cmdline()[0]) for at in (0, 1))
    had = nameless_files(quick)
    with ThreadPoolExecutor() as pool:
        slow.suspend()
        try:
            loading = pool.submit(load, server, model, second)
            until(lambda: nameless_files(quick) - had)
            store.remove(model, 2)
        finally:
            slow.resume()
    assert loading.result() == 500 and [answer(0), answer(1)] == before
    assert load(server, model, publish(store, model, lora(3))) == 200 and before[0] != answer(0) == answer(1)
