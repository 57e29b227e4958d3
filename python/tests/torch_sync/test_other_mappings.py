"""Targets whose memory has other addresses too, in this process or another."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed.checkpoint as dcp
from known import known_bug

import reshard
from reshard._torch.device import flat as _flat
from reshard._torch.device import workspace as _workspace
from reshard.torch import CheckpointReader, CheckpointWriter, Publisher, Subscriber

from . import simulated_device
from .traits import publish

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")
DIFFERENT = {"a": torch.full((64,), 3.0), "b": torch.ones(64)}


def mapped(path, size=64):
    return torch.from_file(str(path), True, size)


@pytest.mark.parametrize("way", ["in place", "cast", "mirror", "hook"])
def test_a_subscriber_names_no_version_for_tensors_that_another_has_half_written(store, model, tmp_path, way):
    worker, theirs = torch.nn.ParameterDict({"w": mapped(tmp_path / "w")}), mapped(tmp_path / "w")
    if way == "hook":
        worker.register_load_state_dict_post_hook(lambda *_: None)
    publish(store, model, {"w": torch.ones(64, dtype=torch.bfloat16 if way == "cast" else None)})
    subscriber = Subscriber(store, model, worker, cast=way == "cast", mirror=way == "mirror")
    for _ in range(2):
        assert subscriber.fetch() == subscriber.version == 1
        theirs[:32] += 1
        assert subscriber.version is None


@pytest.mark.parametrize("is_written_first", [False, True])
def test_nor_does_one_that_has_staged_a_version_with_other_tensors(store, model, tmp_path, is_written_first):
    ours, theirs = ({name: mapped(tmp_path / name) for name in "ab"} for _ in range(2))
    subscriber = Subscriber(store, model, ours, strict=False)
    subscriber.fetch(publish(store, model, {"a": torch.ones(64)}))
    theirs["a"] += is_written_first
    subscriber.stage(publish(store, model, DIFFERENT)).close()
    if not is_written_first:
        theirs["b"] += 1
        assert subscriber.version == 1
        theirs["a"] += 1
    assert subscriber.version is None
    assert subscriber.fetch() == subscriber.version == 2


def test_nor_does_one_whose_call_has_just_begun_in_another_thread(store, model, tmp_path):
    ours, theirs = mapped(tmp_path / "w"), mapped(tmp_path / "w")
    subscriber = Subscriber(store, model, {"w": ours})
    subscriber.fetch(publish(store, model, {"w": torch.ones(64)}))
    theirs[:32] += 1
    with subscriber._call("fetch", None, None), ThreadPoolExecutor() as pool:
        assert pool.submit(lambda: subscriber.version).result() is None
        theirs[:32] -= 1
        assert pool.submit(lambda: subscriber.version).result() == 1


def test_a_thread_that_keeps_asking_for_the_version_holds_up_no_fetch(store, model, tmp_path):
    source, ours, has_ended = torch.ones(1 << 20), mapped(tmp_path / "w", 1 << 20), threading.Event()

    def ask():
        seen = set()
        while not has_ended.is_set():
            seen.add(subscriber.version)
        return seen

    with Publisher(store, model, {"w": source}) as publisher, ThreadPoolExecutor() as pool:
        subscriber = Subscriber(store, model, {"w": ours})
        subscriber.fetch(publisher.publish().wait())
        asking = pool.submit(ask)
        try:
            for _ in range(5):
                source[::100] += 1
                assert subscriber.fetch(publisher.publish().wait()) == subscriber.version
        finally:
            has_ended.set()
    assert None not in asking.result() and torch.equal(ours, source)


@pytest.mark.parametrize("way", ["buffers", "on the device", "checkpoint", "hook"])
def test_device_memory_that_is_mapped_twice_is_refused_unless_the_module_loads_it(
    store, model, tmp_path, monkeypatch, way
):
    def fill(*files):
        tensors = (mapped(tmp_path / it).as_subclass(simulated_device.DeviceTensor) for it in files)
        target = dict(zip("ab", tensors, strict=True))
        if way == "checkpoint":
            dcp.load(target, storage_reader=CheckpointReader(store, model))
        elif way == "hook":
            worker = torch.nn.Module()
            worker._buffers.update(target)
            worker.register_load_state_dict_post_hook(lambda *_: None)
            Subscriber(store, model, worker, strict=False).fetch()
        else:
            Subscriber(store, model, target, strict=False).fetch()
        return [float(it[0]) for it in target.values()]

    dcp.save(DIFFERENT, storage_writer=CheckpointWriter(store, model))
    simulated_device.install(monkeypatch)
    monkeypatch.setenv(_workspace.SWITCH, str(int(way == "on the device")))
    assert fill("one", "other") == [3, 1]
    if way == "hook":
        # As in any `load_state_dict`, the later tensor overwrites the earlier.
        assert fill("one", "one") == [1, 1]
        return
    with pytest.raises((reshard.InvalidArgument, dcp.CheckpointException), match="mapped twice"):
        fill("one", "one")


def test_so_are_tensors_that_a_planner_keeps_outside_its_state_dict(store, model, tmp_path):
    def load(tensor_of):
        planner, loaded = type("Planner", (dcp.DefaultLoadPlanner,), {})(), {}
        planner.resolve_tensor = lambda item: tensor_of(item.dest_index.fqn)
        planner.commit_tensor = lambda item, tensor: loaded.update({item.dest_index.fqn: float(tensor[0])})
        state = {name: torch.empty(64) for name in "ab"}
        dcp.load(state, storage_reader=CheckpointReader(store, model), planner=planner)
        return loaded

    dcp.save(DIFFERENT, storage_writer=CheckpointWriter(store, model))
    twice = {name: mapped(tmp_path / "w") for name in "ab"}
    with pytest.raises(dcp.CheckpointException, match="mapped twice"):
        load(twice.get)
    for scratch in (lambda _: twice["a"], lambda _: mapped(tmp_path / "w")):
        assert load(scratch) == {"a": 3, "b": 1}


def test_steps_that_another_process_adds_to_the_same_device_memory_are_undone(
    store, model, to_device, monkeypatch
):
    monkeypatch.setenv(_workspace.SWITCH, "1")
    source, target = {"w": torch.randn(1 << 16)}, {"w": to_device(torch.zeros(1 << 16))}
    publisher, subscriber = Publisher(store, model, source), Subscriber(store, model, target)
    subscriber.fetch(publisher.publish().wait())
    source["w"].view(torch.int32)[::100] += 1
    add, added = _flat._Runner.add, []
    # This is what two processes do that have both found the old version.
    monkeypatch.setattr(_flat._Runner, "add", lambda *it: added.extend([add(*it), add(*it)]))
    assert subscriber.fetch(publisher.publish().wait()) == subscriber.version == 2
    assert added and torch.equal(target["w"].cpu(), source["w"])


@pytest.mark.parametrize("kind", ["reader", "subscriber", "loader"])
def test_tensors_that_are_shared_after_a_fetch_have_no_version_until_the_next(store, model, kind):
    store.writer(model, [reshard.Shard("weight", torch.ones(4, 4))]).publish().wait()
    worker = torch.nn.Linear(4, 4, bias=False)
    shards = [reshard.Shard("weight", worker.weight)]
    if kind == "loader":
        worker.register_load_state_dict_post_hook(lambda *_: None)
    first = store.reader(model, shards) if kind == "reader" else Subscriber(store, model, worker)
    assert first.fetch() == first.version == 1
    worker.share_memory().weight.data += 1
    assert first.version is None
    if kind == "reader":
        first.rebind(shards)
    first.stage().close()
    assert first.version is None
    assert first.fetch() == first.version == 1


@known_bug("version-is-stale-after-another-reader-in-the-process", AssertionError, "it names the old version")
def test_a_reader_notices_another_of_its_process_on_its_private_array(store, model):
    for value in 1.0, 2.0:
        store.writer(model, [reshard.Shard("w", torch.full((4,), value))]).publish().wait()
    shards = [reshard.Shard("w", torch.zeros(4))]
    first, second = (store.reader(model, shards) for _ in "12")
    first.fetch(1)
    second.fetch(2)
    assert first.version is None, "it names the old version"
