"""A real `vllm serve` on two tensor-parallel ranks, which starts with no weights and follows a trainer."""

import pytest
import requests
import torch
from test_following import until

import reshard
from reshard.torch import Publisher

from . import least_step, running, turmoil
from .models import llama, nudge, save
from .server import serving

pytestmark = pytest.mark.xdist_group("fleet-follow")

#: The prefix cache keeps whole blocks of 128 tokens.
LONG_PROMPT = list(range(3, 303))


@pytest.fixture(scope="module")
def server(cluster, tmp_path_factory):
    save(llama(0), folder := tmp_path_factory.mktemp("llama"))
    (folder / "model.safetensors").unlink()
    options = "--load-format", "dummy", "--tensor-parallel-size", "2", "--middleware", "reshard.vllm.Followed"
    with serving(folder, *options, dev_mode=False) as server:
        assert requests.get(f"{server.url}/health").status_code == 503
        with pytest.raises(requests.HTTPError, match="503"):
            server.answer([5, 17])
        yield server


@pytest.fixture
def trainer():
    return llama(1).bfloat16()


@pytest.fixture
def publish(store, model, trainer):
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        yield lambda: publisher.publish().wait()


def is_ready(server) -> bool:
    return requests.get(f"{server.url}/health").ok


def test_a_replica_takes_each_version_as_its_changes_and_forgets_its_caches(
    server, store, model, trainer, publish
):
    follower = store.follow(model, server.url, name="replica")
    until(lambda: not is_ready(server))
    follower.wait(publish())
    assert is_ready(server) and server.answers_as(trainer, LONG_PROMPT)
    with server.under_load() as versions:
        nudge(trainer, by=0.3)
        assert store.wait_applied(model, publish(), names=["replica"]) == ["replica"]
    assert versions == {"1", "2"} and server.answers_as(trainer, LONG_PROMPT)
    follower.wait(2)
    assert follower.status().last_update.received_bytes < store.info(model).nbytes / 10


def test_a_pin_that_trails_the_trainer_costs_only_its_changes(server, store, model, trainer, publish):
    follower = store.follow(model, server.url, pin="live")
    store.pin(model, publish(), "live")
    follower.wait()
    for _ in range(3):
        nudge(trainer)
        publish()
    for version in (2, 3):
        store.pin(model, version, "live", move=True)
        follower.wait(version)
        assert follower.status().last_update.received_bytes < store.info(model).nbytes / 10
    store.pin(model, 1, "live", move=True)
    assert follower.wait(1) == 1 and server.versions_of_an_answer() == ["1"]


def test_a_wrong_shape_is_named_and_the_engine_serves_on(server, store, model, trainer, publish):
    follower = store.follow(model, server.url)
    follower.wait(good := publish())
    trainer.model.norm.weight = torch.nn.Parameter(torch.ones(7, dtype=torch.bfloat16))
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        bad = publisher.publish().wait()
    until(lambda: follower.status().error)
    with pytest.raises(reshard.Timeout, match=r"model\.norm\.weight.*7.*256"):
        follower.wait(bad, timeout=0)
    assert is_ready(server) and server.versions_of_an_answer() == ["1"]
    assert server.answers_as(llama(1), LONG_PROMPT)
    assert follower.wait(store.revert(model, good)) == 3


@pytest.mark.parametrize("choice", ["keep", "recompute", "finish"])
def test_running_requests_get_the_choice_and_later_ones_no_old_prefix(server, store, model, trainer, choice):
    running.check(server, store, model, trainer, choice)


def test_a_version_that_is_rolled_back_while_requests_finish_is_not_loaded(server, store, model, trainer):
    running.check_a_rollback_while_requests_finish(server, store, model, trainer)


def test_no_answer_is_older_than_the_step_that_it_demands(server, store, model, trainer):
    least_step.check(server, store, model, trainer)


def test_each_token_is_the_work_of_the_version_that_it_names_under_faults(
    server, cluster, store, model, trainer
):
    turmoil.check(server, cluster, store, model, trainer)
