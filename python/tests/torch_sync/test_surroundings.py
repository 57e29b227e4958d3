"""What the ranks' agreement takes from torch: its store, its current device, and its private names."""

import asyncio
import contextlib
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
from reshard.torch import CheckpointReader, CheckpointWriter, Subscriber, _meeting, _team

from .test_checkpoint_saves import Slow, at
from .traits import publish

RANKS = 3
#: Long enough for a busy machine.
PATIENT_S = 60


class Launch:
    """One start of a job, whose ranks are threads. Their collective is a barrier."""

    def __init__(self, store: dist.Store, patch: pytest.MonkeyPatch) -> None:
        patch.setattr(_meeting, "_get_process_group_store", lambda _: store.clone())
        patch.setattr(dist, "get_world_size", lambda _: RANKS)
        self._ranks = [_meeting.Meetings(None) for _ in range(RANKS)]
        self._collective = threading.Barrier(RANKS, timeout=PATIENT_S)

    def call(self, timeouts: dict[int, float | None]) -> list[bool]:
        """These ranks make one call, in this order. It returns whether each got through the collective."""

        def attend(rank: int) -> bool:
            with contextlib.suppress(reshard.Timeout), self._ranks[rank].meet(timeouts[rank]):
                self._collective.wait()
                return True
            return False

        with ThreadPoolExecutor(RANKS) as threads:
            calls = [time.sleep(0.05) or threads.submit(attend, rank) for rank in timeouts]
        return [call.result() for call in calls]

    def die_in_a_meeting(self, timeouts: dict[int, float | None], patch: pytest.MonkeyPatch) -> None:
        """These ranks arrive, and are killed before the others do."""
        with patch.context() as killed:
            killed.setattr(_meeting.Meetings, "_wait", lambda *_: None)
            for rank, timeout in timeouts.items():
                with pytest.raises(SystemExit), self._ranks[rank].meet(timeout):
                    raise SystemExit


@pytest.mark.parametrize("had_met", [False, True])
@pytest.mark.parametrize("dead", [{0: 9}, {2: 9}, {0: 9, 1: 9}, {2: None}])
@pytest.mark.parametrize("untimed", [None, 0, 2])
def test_arrivals_from_before_a_restart_count_for_nothing(monkeypatch, had_met, dead, untimed):
    monkeypatch.setattr(_meeting, "MIN_WAIT_S", 0.2)
    store = dist.TCPStore("127.0.0.1", 0, is_master=True, timeout=timedelta(seconds=PATIENT_S))
    everyone = {rank: None if rank == untimed else PATIENT_S for rank in range(RANKS)}
    first = Launch(store, monkeypatch)
    assert not had_met or all(first.call(everyone))
    first.die_in_a_meeting(dead, monkeypatch)

    second = Launch(store, monkeypatch)
    assert all(second.call(everyone)) and all(second.call(everyone))
    second.die_in_a_meeting(dead, monkeypatch)

    # The dead don't stand in for absent ranks either.
    third = Launch(store, monkeypatch)
    assert not any(third.call({rank: 0 for rank in range(RANKS) if rank not in dead}))
    assert all(third.call(everyone))
    assert not any(third.call({0: 0, 1: 0}))
    assert all(third.call(everyone))


class Devices(threading.local):
    """A current device for each thread, as CUDA has."""

    current = 0

    @contextlib.contextmanager
    def device_index(self, index: int):
        before, self.current = self.current, index
        yield
        self.current = before


def vote_from_a_new_thread(store, model: str) -> None:
    devices, used, gather = Devices(), [], dist.all_gather_object

    def note_the_device(*arguments, **keywords) -> None:
        used.append(devices.current)
        gather(*arguments, **keywords)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(_team, "_get_object_coll_device", lambda _: "cuda")
        patch.setattr(torch.accelerator, "current_device_index", lambda: devices.current)
        patch.setattr(torch.accelerator, "device_index", devices.device_index)
        patch.setattr(dist, "all_gather_object", note_the_device)
        devices.current = dist.get_rank()
        with Subscriber(store, model, {"w": torch.zeros(2)}, group=dist.group.WORLD) as subscriber:
            asyncio.run(asyncio.to_thread(subscriber.fetch))
    assert set(used) == {dist.get_rank()}


def test_a_rank_votes_on_its_own_device_from_any_thread(ranks, store, model):
    publish(store, model, {"w": torch.ones(2)})
    ranks.run(vote_from_a_new_thread, model)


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
