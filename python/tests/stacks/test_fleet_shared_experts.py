"""Two real `vllm serve` that share a mixture's experts, each with its own follower."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from test_following import until
from test_timeline import replica_that

from reshard.torch import Publisher

from .models import mixture, nudge, save
from .server import serving

pytestmark = pytest.mark.xdist_group("fleet-shared-experts")

PROMPT = [5, 17, 400, 23, 999]


@pytest.fixture(scope="module")
def servers(cluster, tmp_path_factory):
    save(mixture(0).bfloat16(), folder := tmp_path_factory.mktemp("mixture"))
    with (
        pytest.MonkeyPatch.context() as patch,
        socket.socket() as reserved,
        contextlib.ExitStack() as started,
        ThreadPoolExecutor() as pool,
    ):
        patch.setenv("VLLM_CPU_SIM_MULTI_NUMA", "0")
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=":")
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        options = ["--data-parallel-size=2", "--enable-expert-parallel", "--data-parallel-address=127.0.0.1"]
        options += [f"--data-parallel-rpc-port={reserved.getsockname()[1]}"]
        options += ["--worker-extension-cls=stacks.shared_experts.Extension"]
        both = [serving(folder, *options, f"--data-parallel-rank={it}") for it in (0, 1)]
        yield list(pool.map(started.enter_context, both))


@pytest.fixture
def trainer():
    return mixture(0).bfloat16()


@pytest.fixture
def publish(store, model, trainer):
    def publish() -> int:
        nudge(trainer, by=0.3)
        return publisher.publish().wait()

    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        yield publish


def all_answer_as(servers, trainer, version: int) -> bool:
    return all(
        it.versions_of_an_answer() == [str(version)] and it.answers_as(trainer, PROMPT) for it in servers
    )


def test_a_server_waits_for_the_other_and_takes_that_ones_later_version(
    servers, store, model, trainer, publish
):
    first, second = (store.follow(model, it.url) for it in servers)
    assert first.wait(publish()) == second.wait(1) == 1
    second.close()
    with servers[0].under_load() as versions:
        publish()
        replica_that(model, lambda it: it["name"] == servers[0].url and it["phase"] == "paused")
    assert versions == {"1"} and servers[1].versions_of_an_answer() == ["1"]
    last = publish()
    assert store.follow(model, servers[1].url).wait(last) == first.wait(last) == last
    assert all_answer_as(servers, trainer, last)


def test_servers_whose_weights_differ_answer_nothing_until_both_have_loaded(
    servers, store, model, trainer, publish
):
    def follow(version: int) -> None:
        with store.follow(model, servers[0].url) as first, store.follow(model, servers[1].url) as second:
            assert first.wait(version) == second.wait(version) == version

    follow(version := publish())
    for it in servers:
        until(lambda it=it: requests.get(f"{it.url}/health").ok)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: it.post("pause?mode=keep"), servers))
        servers[1].post("weight_checker", action="reset")
        list(pool.map(lambda it: it.post("resume"), servers))
    for it in servers:
        until(lambda it=it: requests.get(f"{it.url}/health").status_code == 503)
        with pytest.raises(requests.HTTPError):
            it.answer(PROMPT)
    follow(version)
    assert all_answer_as(servers, trainer, version)


def test_paused_servers_also_wait_for_each_other(servers, store, model, trainer, publish):
    first, second = (store.follow(model, it.url) for it in servers)
    assert first.wait(publish()) == second.wait(1) == 1
    second.close()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: it.post("pause?mode=keep"), servers))
        try:
            version = publish()
            replica_that(model, lambda it: it["name"] == servers[0].url and it["phase"] == "paused")
            assert servers[0].version() == "1"
            assert store.follow(model, servers[1].url).wait(version) == first.wait(version) == version
        finally:
            list(pool.map(lambda it: it.post("resume"), servers))
    assert all_answer_as(servers, trainer, version)


def test_they_cannot_take_turns(servers, store, model, publish):
    followers = [store.follow(model, it.url, max_paused=1) for it in servers]
    assert followers[0].wait(publish()) == followers[1].wait(1) == 1
    publish()
    until(lambda: any("leave out --max-paused" in (it.status().error or "") for it in followers))
