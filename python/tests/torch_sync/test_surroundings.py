"""What the ranks' agreement takes from torch: its store, its network, and its private names."""

import asyncio
import atexit
import contextlib
import gc
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint import _async_thread_executor, state_dict_loader, state_dict_saver

import reshard
from reshard._torch.ranks import gloo as _gloo
from reshard.torch import CheckpointReader, CheckpointWriter, Subscriber

from .test_checkpoint_saves import Slow, at
from .traits import publish

RANKS = 3
#: Long enough for a busy machine.
PATIENT_S = 60


def launch(store: dist.Store, ranks: list[int], *, has_gloo: bool = True) -> list[list[int] | None]:
    """One start of a job, whose ranks are threads. Unless all come, each is killed while it waits."""

    def pause() -> None:
        if len(ranks) < RANKS and next(looks) > 10:
            raise _gloo.Closed
        time.sleep(0.01)

    def attend(rank: int) -> list[int] | None:
        with contextlib.suppress(_gloo.Closed):
            group = _gloo.PrivateGroup(store, rank, RANKS, has_gloo, pause)
            gathered = group.all_gather(torch.tensor([rank]), lambda: None)
            ended.wait()
            group.close()
            return [int(it) for it in gathered]
        return None

    looks, ended = itertools.count(), threading.Barrier(RANKS, timeout=PATIENT_S)
    with ThreadPoolExecutor(RANKS) as threads:
        return list(threads.map(attend, ranks))


@pytest.fixture
def job_store() -> dist.Store:
    return dist.TCPStore("127.0.0.1", 0, is_master=True, timeout=timedelta(seconds=PATIENT_S))


@pytest.mark.parametrize("dead", [[0], [2], [0, 1]])
def test_arrivals_from_before_a_restart_count_for_nothing(job_store, monkeypatch, dead):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    everyone = list(range(RANKS))
    for _ in range(2):
        assert not any(launch(job_store, dead))
        assert launch(job_store, everyone) == [everyone] * RANKS
    # The dead don't stand in for absent ranks either.
    assert not any(launch(job_store, dead) + launch(job_store, [it for it in everyone if it not in dead]))


def test_a_job_without_gloo_votes_on_its_way_to_the_store(job_store, monkeypatch):
    monkeypatch.delenv("GLOO_SOCKET_IFNAME", raising=False)
    seen, create = [], dist.ProcessGroupGloo.create_device
    monkeypatch.setattr(
        dist.ProcessGroupGloo,
        "create_device",
        lambda hostname: seen.append(hostname) or create(hostname),
    )
    assert all(launch(job_store, [0, 1, 2], has_gloo=False)) and seen == ["127.0.0.1"] * RANKS

    # Other addresses of loopback stand for two hosts. The store's reaches it by a name that only it can use.
    routes = [("127.0.0.1", "127.0.1.1"), ("127.0.0.3", "127.0.0.2"), ("127.0.0.3", "127.0.0.2")]
    monkeypatch.setattr(_gloo, "_route_to", lambda _: routes.pop())
    monkeypatch.setattr(_gloo, "_is_loopback", lambda address: address == "127.0.1.1")
    assert all(launch(job_store, [0, 1, 2], has_gloo=False))
    assert sorted(seen[RANKS:]) == ["127.0.0.2", "127.0.0.3", "127.0.0.3"]


def leave_a_vote_and_exit(rank: int, url: str, model: str, folder) -> None:
    """Like NCCL, the job's group has no back end for the host. Rank 2 misses the last call of each group."""
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("cuda:gloo", f"file://{folder}/world", rank=rank, world_size=RANKS)
    marks, store = dist.distributed_c10d._get_default_store(), reshard.connect(url)
    groups = [dist.group.WORLD, dist.new_group(), dist.new_group()]
    for number, group in enumerate(groups):
        with Subscriber(store, model, {"w": torch.zeros(2)}, group=group) as subscriber:
            assert number == 2 or subscriber.fetch() == 1
            if rank != 2:
                with pytest.raises(reshard.Timeout):
                    subscriber.fetch(timeout=0)
        marks.set(f"left {number} {rank}", "")
        marks.wait([f"left {number} {it}" for it in range(RANKS)])
    del subscriber, group
    dist.destroy_process_group(groups.pop(1))
    gc.collect()
    while sum(it.name == "reshard.votes" for it in threading.enumerate()) > (1 if rank == 2 else 2):
        time.sleep(0.01)
    atexit._run_exitfuncs()
    assert not any(it.name == "reshard.votes" for it in threading.enumerate())


def test_votes_need_nothing_of_the_jobs_group_and_end_with_it(cluster, store, model, tmp_path):
    publish(store, model, {"w": torch.ones(2)})
    torch.multiprocessing.spawn(leave_a_vote_and_exit, (cluster.url, model, tmp_path), nprocs=RANKS)


@pytest.mark.gpu
def test_to_thread_keeps_the_callers_device_and_stream():
    with torch.cuda.stream(stream := torch.cuda.Stream(torch.cuda.device_count() - 1)):
        assert asyncio.run(reshard.to_thread(torch.cuda.current_stream)) == stream


def changed(function, change: str):
    """The code of one of torch's functions, with its own name or that of its process group changed."""
    code = function.__code__
    if change == "function":
        return code.replace(co_name="_run")
    names = {
        it: tuple(name.replace("distW", "ranks") for name in getattr(code, it))
        for it in ("co_varnames", "co_cellvars")
    }
    return code.replace(**names)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("change", ["function", "variable"])
def test_a_torch_with_other_private_names_is_refused(store, model, monkeypatch, change):
    state, target = {"w": torch.ones(2)}, {"w": torch.zeros(2)}
    writer, reader = CheckpointWriter(store, model), CheckpointReader(store, model)
    dcp.save(state, storage_writer=writer)
    dcp.load(state, storage_reader=reader)
    for function in (state_dict_saver._save_state_dict, state_dict_loader._load_state_dict):
        monkeypatch.setattr(function, "__code__", changed(function, change))
    with pytest.raises(dcp.CheckpointException, match=r"save began unnoticed.*support torch"):
        dcp.save(state, storage_writer=writer)
    with pytest.raises(dcp.CheckpointException, match=r"load began unnoticed.*support torch"):
        dcp.load(target, storage_reader=reader)
    assert store.versions(model) == [1] and not target["w"].any()


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_saves_keep_their_order_whatever_torch_names_its_threads(store, model, monkeypatch):
    monkeypatch.setattr(
        _async_thread_executor, "ThreadPoolExecutor", lambda **_: ThreadPoolExecutor(1, "Saver")
    )
    writer = CheckpointWriter(store, model)
    early = dcp.async_save(at(1), storage_writer=writer, planner=Slow(0.5))
    assert (dcp.save(at(2), storage_writer=writer).storage_data, early.result().storage_data) == (2, 1)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_torch_whose_calls_begin_otherwise_is_refused(store, model, monkeypatch):
    writer, reader = CheckpointWriter(store, model), CheckpointReader(store, model)
    with pytest.raises(reshard.Error, match=r"can't be kept in order.*support torch"):
        dcp.async_save.__wrapped__(at(1), storage_writer=writer).result()
    set_up = state_dict_saver._storage_setup
    monkeypatch.setattr(set_up, "__code__", changed(set_up, "function"))
    with pytest.raises(reshard.Error, match=r"save was called unnoticed.*support torch"):
        dcp.save(at(1), storage_writer=writer)
    with pytest.raises(reshard.Error, match=r"load was called unnoticed.*support torch"):
        dcp.load(at(1), storage_reader=reader)
    assert store.latest(model) is None
