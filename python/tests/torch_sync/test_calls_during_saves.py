"""Collective calls while `dcp.async_save` is running on the same process group."""

import threading
import time

import peft
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.fsdp import fully_shard

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter, Publisher, Subscriber

from .ranks import PATIENCE, WORLD
from .test_checkpoint_saves import Slow, at, history

PATIENT = PATIENCE.total_seconds()


class Uneven(dcp.DefaultSavePlanner):
    """Unless it waits, a call comes after the save's next collective on even ranks, and before it on odd."""

    def __init__(self) -> None:
        super().__init__()
        self.began = threading.Event()

    def create_local_plan(self):
        plan = super().create_local_plan()
        self.began.set()
        time.sleep(0.5 * (dist.get_rank() % 2))
        return plan


def writer_of(kind: str, store, model: str, folder):
    return dcp.FileSystemWriter(folder) if kind == "files" else CheckpointWriter(store, f"{model}-saved")


def call_during_saves(store, model: str, kind: str, folder) -> None:
    target = at(0)

    def publish() -> None:
        with Publisher(store, model, at(7)) as publisher:
            publisher.publish(step=1).wait()

    def fetch() -> None:
        with Subscriber(store, model, target, group=dist.group.WORLD) as subscriber:
            subscriber.fetch()
        assert target["w"][0] == 7

    def save() -> None:
        dcp.save(at(8), storage_writer=CheckpointWriter(store, f"{model}-blocking"))

    def load() -> None:
        dcp.load(target, storage_reader=CheckpointReader(store, f"{model}-blocking"))
        assert target["w"][0] == 8

    for step, call in enumerate((publish, fetch, save, load)):
        planner = Uneven()
        writer = writer_of(kind, store, model, folder / str(step))
        saving = dcp.async_save(at(step), storage_writer=writer, planner=planner)
        if step % 2:
            assert planner.began.wait(PATIENT)
        call()
        saving.result()


@pytest.mark.parametrize("kind", ["reshard", "files"])
def test_calls_and_saves_on_one_group_all_succeed(ranks, store, model, kind, tmp_path):
    ranks.run(call_during_saves, model, kind, tmp_path)
    if kind == "reshard":
        assert history(store, f"{model}-saved") == [(step, ()) for step in range(4)]


def save_behind_another_writer(store, model: str, folder) -> None:
    planner = Slow(PATIENT)
    to_disk = dcp.async_save(at(1), checkpoint_id=folder, planner=planner)
    try:
        assert planner.began.wait(PATIENT)
        hasty = dcp.async_save(at(2), storage_writer=CheckpointWriter(store, model, timeout=0))
        with pytest.raises(reshard.Timeout, match="asynchronous save"):
            hasty.result()
        patient = dcp.async_save(at(3), storage_writer=CheckpointWriter(store, model))
    finally:
        planner.go.set()
    to_disk.result()
    patient.result()


def test_an_asynchronous_save_waits_for_another_writers(ranks, store, model, tmp_path):
    ranks.run(save_behind_another_writer, model, tmp_path)
    assert history(store, model) == [(3, ())]


def merge_during_a_save(store, model: str) -> None:
    torch.manual_seed(0)
    config = peft.LoraConfig(r=WORLD, target_modules=["0"], init_lora_weights=False)
    adapted = peft.get_peft_model(torch.nn.Sequential(torch.nn.Linear(16, 16)), config)
    fully_shard(adapted, mesh=dist.DeviceMesh.from_group(dist.group.WORLD, "cpu"))
    with Publisher(store, model, adapted, merge_lora=True) as publisher:
        publisher.publish(step=1).wait()
        planner = Uneven()
        saving = dcp.async_save(
            at(1), storage_writer=CheckpointWriter(store, f"{model}-saved"), planner=planner
        )
        assert planner.began.wait(PATIENT)
        publisher.publish(step=2).wait()
        saving.result()


def test_a_lora_is_gathered_after_the_save(ranks, store, model):
    ranks.run(merge_during_a_save, model)
    assert (store.get(model, "0.weight", 1) == store.get(model, "0.weight", 2)).all()


def give_up_behind_a_save(store, model: str, ends_on_some: bool, saves_again: bool) -> None:
    with Publisher(store, model, at(7)) as publisher:
        publisher.publish(step=1).wait()
    go, is_held = threading.Event(), dist.get_rank() % 2 or not ends_on_some

    writer = CheckpointWriter(store, f"{model}-saved", timeout=PATIENT)
    if ends_on_some:
        save = dcp.state_dict_saver._save_state_dict

        def linger(*arguments, **keywords):
            dcp.state_dict_saver._save_state_dict = save
            result = save(*arguments, **keywords)
            assert not is_held or go.wait(PATIENT)
            return result

        dcp.state_dict_saver._save_state_dict = linger
        saving = dcp.async_save(at(1), storage_writer=writer)
    else:
        planner = Slow(PATIENT)
        saving, go = dcp.async_save(at(1), storage_writer=writer, planner=planner), planner.go
    if not is_held:
        saving.result()
    with Subscriber(store, model, at(0), group=dist.group.WORLD) as subscriber:
        with pytest.raises(reshard.Timeout, match="asynchronous save" if is_held else None):
            subscriber.fetch(timeout=0)
        go.set()
        saving.result()
        dist.barrier()
        if saves_again:
            dcp.async_save(at(2), storage_writer=writer).result()
        # Ranks may ask in different ways only if they have missed as many calls.
        assert subscriber.fetch(1 if dist.get_rank() % 2 else None, timeout=30) == 1


@pytest.mark.parametrize(("ends_on_some", "saves_again"), [(False, False), (True, False), (True, True)])
def test_a_call_that_times_out_behind_a_save_leaves_the_ranks_in_step(
    ranks, model, ends_on_some, saves_again
):
    ranks.run(give_up_behind_a_save, model, ends_on_some, saves_again)


def call_beside_saves(store, model: str, folder) -> None:
    planners, group = [Slow(PATIENT) for _ in range(3)], dist.new_group()
    called_back, go = threading.Event(), threading.Event()

    def publish(name: str) -> None:
        with Publisher(store, name, at(1), timeout=30) as publisher:
            publisher.publish(step=1).wait()

    def call_back(_) -> None:
        publish(f"{model}-callback")
        called_back.set()
        go.wait(PATIENT)

    ways = [{}, {"process_group": group}, {"no_dist": True}]
    saves = [
        dcp.async_save(at(1), checkpoint_id=folder / name, planner=planner, **way)
        for name, planner, way in zip(("a", "b", f"c{dist.get_rank()}"), planners, ways, strict=True)
    ]
    saves[0].add_done_callback(call_back)
    planners[0].go.set()
    assert called_back.wait(PATIENT)
    publish(model)
    assert not any(it.done() for it in saves[1:])
    for event in (go, planners[1].go, planners[2].go):
        event.set()
    for saving in saves:
        saving.result()
    dist.destroy_process_group(group)


def test_a_call_waits_for_no_save_on_another_group_or_on_none_and_for_no_callback(ranks, model, tmp_path):
    ranks.run(call_beside_saves, model, tmp_path)
