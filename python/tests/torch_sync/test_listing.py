"""What `Store.readers` and `wait_applied` say of subscribers, and of engines that `iter_weights` feeds."""

import os
import socket

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from conftest import listed
from test_timeline import replica_that

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter, Publisher, Subscriber, iter_weights

from . import simulated_device


@pytest.fixture
def two_versions(store, model):
    weights = {"weight": torch.zeros(4, 4), "bias": torch.zeros(4)}
    with Publisher(store, model, weights) as publisher:
        for number in (1, 2):
            for tensor in weights.values():
                tensor.fill_(number)
            publisher.publish().wait()


def test_a_version_counts_only_once_it_is_on_the_accelerator(store, model, two_versions, monkeypatch):
    simulated_device.install(monkeypatch)
    target = {"bias": simulated_device.to_device(torch.zeros(4))}
    synchronize = simulated_device._Stream.synchronize
    waits = []

    def wait_for_the_device(stream):
        waits.append(listed(store, model, {"worker": None}))
        synchronize(stream)

    with Subscriber(store, model, target, name="worker", strict=False) as subscriber:
        listed(store, model, {"worker": None})
        subscriber.fetch(1)
        with subscriber.stage(2) as staged:
            # The host buffers have version 2 by now.
            store.wait_applied(model, 1, count=1)
            listed(store, model, {"worker": 1})
            monkeypatch.setattr(simulated_device._Stream, "synchronize", wait_for_the_device)
            staged.apply()
        assert waits
        store.wait_applied(model, 2, count=1, match="worker")
    listed(store, model, {})


def test_a_load_that_fails_halfway_leaves_no_version_and_a_failed_fetch_the_old_one(
    store, model, two_versions
):
    target = torch.nn.Linear(4, 4)
    target.register_load_state_dict_post_hook(lambda module, _: 1 / (2 - int(module.bias[0])) and None)
    name = f"{socket.gethostname()}:{os.getpid()}"
    with Subscriber(store, model, target) as subscriber:
        subscriber.fetch(1)
        with pytest.raises(reshard.NotFound):
            subscriber.fetch("no-such-pin")
        listed(store, model, {name: 1})
        with pytest.raises(reshard.Error, match="ZeroDivisionError"):
            subscriber.fetch(2)
        listed(store, model, {name: None})
        subscriber.fetch(1)
        listed(store, model, {name: 1})


def test_a_subscribers_new_reader_is_in_the_timeline_too(store, model, two_versions):
    target = {"bias": torch.zeros(4)}
    with Subscriber(store, model, target, name="worker", strict=False) as subscriber:
        subscriber.fetch(1)
        target["weight"] = torch.zeros(4, 4)
        subscriber.fetch(2)
    assert replica_that(model, lambda it: it["serving_ms"] is not None)["update"]["received_bytes"] == 80


def test_a_subscriber_stays_one_reader_when_its_tensors_change(store, model, two_versions):
    target = {"bias": torch.zeros(4)}
    with Subscriber(store, model, target, name="worker", strict=False) as subscriber:
        subscriber.fetch(1)
        target["weight"] = torch.zeros(4, 4)
        subscriber.fetch(2)
        listed(store, model, {"worker": 2})


@pytest.mark.parametrize("name", ["", 7])
def test_a_bad_name_is_refused(store, model, two_versions, name):
    with pytest.raises(reshard.InvalidArgument, match="name"):
        Subscriber(store, model, torch.nn.Linear(4, 4), name=name)
    with pytest.raises(reshard.InvalidArgument, match="name"):
        next(iter_weights(store, model, name=name))


def _two_replicas(store, model, named):
    rank = dist.get_rank()
    group, _ = dist.new_subgroups(4)
    name = f"replica-{rank // 4}" if named else None
    with Subscriber(store, model, torch.nn.Linear(4, 4), name=name, group=group) as subscriber:
        names = [None] * 8
        dist.all_gather_object(names, (subscriber.name, f"{socket.gethostname()}:{os.getpid()}"))
        first, second = names[0][0], names[4][0]
        processes = [it for _, it in names]
        assert named or (first[:-9] in processes[:4] and second[:-9] in processes[4:])
        subscriber.fetch(1 + rank // 4)
        listed(store, model, {first: 1, second: 2})
        store.wait_applied(model, 2, count=1, match=second)
        dist.barrier()
        if rank == 7:
            subscriber.close()
        listed(store, model, {first: 1, second: None})
        dist.barrier()


@pytest.mark.parametrize("named", [True, False])
def test_a_group_is_one_reader_that_needs_all_its_ranks(ranks, model, two_versions, named):
    ranks.run(_two_replicas, model, named)


def _two_replicas_of_one_name(store, model):
    group, _ = dist.new_subgroups(4)
    with Subscriber(store, model, torch.nn.Linear(4, 4), name="policy", group=group) as subscriber:
        subscriber.fetch(2)
        assert len(store.wait_applied(model, 2, count=2, timeout=30)) == 2
        dist.barrier()


def test_replicas_that_have_one_name_are_listed_apart(ranks, model, two_versions):
    ranks.run(_two_replicas_of_one_name, model)


def _named_apart(store, model):
    name, target = f"rank-{dist.get_rank() // 7}", torch.nn.Linear(4, 4)
    with Subscriber(store, model, target, name=name, group=dist.group.WORLD) as subscriber:
        with pytest.raises(reshard.InvalidArgument, match=r"'rank-0'.*'rank-1'.*same name"):
            subscriber.fetch()
        assert subscriber.version is None


def test_ranks_of_a_group_that_give_different_names_are_told(ranks, model, two_versions):
    ranks.run(_named_apart, model)


def test_iter_weights_lists_its_engine_until_the_store_is_closed(cluster, store, model, two_versions):
    with reshard.connect(cluster.url) as engines:
        dict(iter_weights(engines, model, 1, name="engine"))
        store.wait_applied(model, 1, count=1)
        with pytest.raises(reshard.NotFound):
            next(iter_weights(engines, model, "no-such-pin", name="engine"))
        listed(store, model, {"engine": 1})

        given_up = iter_weights(engines, model, 2, name="engine")
        next(given_up)
        given_up.close()
        listed(store, model, {"engine": None})

        weights = iter_weights(engines, model, 2, name="engine")
        next(weights), next(weights)
        listed(store, model, {"engine": None})
        assert not list(weights)
        listed(store, model, {"engine": 2})
    listed(store, model, {})


def test_iter_weights_waits_to_be_listed_no_longer_than_its_timeout(store, model, two_versions, monkeypatch):
    native, limits = store._native, []

    class Watched:
        def __getattr__(self, name):
            return getattr(native, name)

        def listing(self, *arguments):
            limits.append(arguments[-1])
            return native.listing(*arguments)

    monkeypatch.setattr(store, "_native", Watched())
    assert len(dict(iter_weights(store, model, timeout=123))) == 2
    assert limits == [123]


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_loading_a_checkpoint_is_no_reader_to_wait_for(store, model):
    class Planner(dcp.DefaultLoadPlanner):
        def commit_tensor(self, item, tensor):
            seen.append(store.readers(model))

    seen = []
    dcp.save({"w": torch.ones(4)}, storage_writer=CheckpointWriter(store, model))
    dcp.load({"w": torch.zeros(4)}, storage_reader=CheckpointReader(store, model), planner=Planner())
    assert seen == [[]]
