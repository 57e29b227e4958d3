"""Targets that several ranks or calls write, and replicas that poll."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed as dist

import reshard
from reshard.torch import Publisher, Subscriber

from .ranks import same_bits
from .test_patching import Net, step

ELEMENTS = 1 << 20
VERSIONS = 5


def weights(version: int) -> torch.Tensor:
    tensor = torch.arange(ELEMENTS).mul(40503).to(torch.int16)
    for seed in range(version):
        step([tensor], seed)
    return tensor


@pytest.fixture
def published(store, model) -> str:
    source = {"w": weights(0)}
    store.configure(model, retain=VERSIONS)
    with Publisher(store, model, source) as publisher:
        for version in range(1, VERSIONS + 1):
            source["w"].copy_(weights(version))
            publisher.publish().wait()
    return model


def follow_in_one_file(_, url: str, model: str, path: str, votes: bool) -> None:
    target = {"w": torch.from_file(path, shared=True, size=ELEMENTS, dtype=torch.int16)}
    group = dist.group.WORLD if votes else None
    with (
        reshard.connect(url, node=False) as store,
        Subscriber(store, model, target, group=group) as subscriber,
    ):
        for version in range(1, VERSIONS + 1):
            before = store.traffic().received
            dist.barrier()
            assert subscriber.fetch(version) == version
            assert torch.equal(target["w"], weights(version))
            assert version == 1 or not votes or store.traffic().received - before < ELEMENTS / 5


@pytest.mark.parametrize("votes", [True, False])
def test_ranks_that_share_their_weights_are_exact(cluster, ranks, published, tmp_path, votes):
    (path := tmp_path / "weights").write_bytes(bytes(2 * ELEMENTS))
    ranks.run(follow_in_one_file, cluster.url, published, str(path), votes)


def poll(store, model: str) -> None:
    target, deadline = {"w": torch.zeros(ELEMENTS, dtype=torch.int16)}, time.monotonic() + 120
    with Subscriber(store, model, target, group=dist.group.WORLD) as subscriber:
        for version in range(1, VERSIONS + 1):
            if dist.get_rank() == version:
                target["w"].zero_()
            while subscriber.version != version:
                assert time.monotonic() < deadline
                dist.barrier()
                try:
                    # One rank never has the time to stage in one call, and each of the others soon has.
                    subscriber.fetch(version, timeout=0 if dist.get_rank() == version else 1)
                except reshard.Timeout:
                    continue
            assert torch.equal(target["w"], weights(version))


def test_a_replica_that_polls_gets_every_version(ranks, published):
    ranks.run(poll, published)


def test_calls_that_wake_for_the_same_version_take_turns(store, model):
    trained, served = Net(), Net()
    with (
        Publisher(store, model, trained) as publisher,
        Subscriber(store, model, served) as subscriber,
        ThreadPoolExecutor(3) as threads,
    ):
        for version in range(6):
            calls = [threads.submit(subscriber.fetch, after=version, timeout=60) for _ in range(3)]
            step(trained.parameters(), version)
            publisher.publish().wait()
            assert [call.result() for call in calls] == [version + 1] * 3
            assert all(map(same_bits, served.parameters(), trained.parameters()))


def test_a_call_waits_for_its_turn_only_until_its_timeout(store, published):
    target, is_inside, may_leave = {"w": weights(0)}, threading.Event(), threading.Event()

    def look() -> dict:
        if threading.current_thread() is not threading.main_thread():
            is_inside.set()
            may_leave.wait()
        return target

    with Subscriber(store, published, look) as subscriber, ThreadPoolExecutor(1) as thread:
        first = thread.submit(subscriber.fetch, 2)
        is_inside.wait()
        try:
            with pytest.raises(reshard.Timeout, match="another thread's call"):
                subscriber.fetch(1, timeout=0.1)
        finally:
            may_leave.set()
        assert first.result() == 2
