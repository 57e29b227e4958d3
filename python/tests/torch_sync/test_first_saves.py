"""A trainer's first save, where that is made in a child, or the catalog knows no launch."""

import multiprocessing
from contextlib import suppress
from multiprocessing.reduction import ForkingPickler

import pytest
import torch
import torch.distributed.checkpoint as dcp
from known import known_bug

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter

from .test_replaced import REPLACED, _save_or_exit, load, save

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is", "ignore:.*fork")


def _train(reader, writer, barrier):
    dcp.load(state := {"w": torch.tensor([0])}, storage_reader=reader)
    barrier.wait()
    barrier.wait()
    _save_or_exit(writer, int(state["w"]) + 1)


def train_in_a_child(start, store, model, after_its_load):
    context = multiprocessing.get_context(start)
    barrier = context.Barrier(2)
    arguments = CheckpointReader(store, model, "last"), CheckpointWriter(store, model), barrier
    (child := context.Process(target=_train, args=arguments, daemon=True)).start()
    barrier.wait()
    after_its_load()
    barrier.wait()
    child.join()
    return child.exitcode


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_a_childs_writer_knows_what_its_reader_has_loaded(cluster, store, model, start):
    with reshard.connect(cluster.url) as dead, reshard.connect(cluster.url) as launcher:
        save(dead, model, 100)
        assert train_in_a_child(start, launcher, model, lambda: save(store, model, 500)) == REPLACED
        save(store, model, 501)


def test_a_child_that_has_loaded_a_later_checkpoint_than_its_parent_saw_may_save(cluster, store, model):
    with reshard.connect(cluster.url) as launcher:
        assert not CheckpointReader(launcher, model, "last").exists()
        save(store, model, 500)
        assert [train_in_a_child("fork", launcher, model, lambda: None) for _ in range(2)] == [0, 0]
    assert store.get(model, "w", "last")[0] == 502


def _load(reader):
    dcp.load({"w": torch.tensor([0])}, storage_reader=reader)


def as_a_task(it):
    """What a pool's worker gets."""
    return ForkingPickler.loads(ForkingPickler.dumps(it))


@known_bug("trainer-that-loads-in-a-child-saves-over-its-successor", certain=True)
def test_a_writer_knows_what_a_reader_in_another_task_has_loaded(cluster, store, model):
    with reshard.connect(cluster.url) as dead, reshard.connect(cluster.url) as woken:
        save(dead, model, 100)
        _load(as_a_task(CheckpointReader(woken, model, "last")))
        save(store, model, 500)
        with suppress(SystemExit):
            _save_or_exit(as_a_task(CheckpointWriter(woken, model)), 101)
    assert store.get(model, "w", "last")[0] == 500


@known_bug("trainer-that-loads-in-a-child-saves-over-its-successor", certain=True)
def test_it_may_save_if_that_was_later_than_its_parent_saw(cluster, store, model):
    with reshard.connect(cluster.url) as parent:
        assert not CheckpointReader(parent, model, "last").exists()
        save(store, model, 500)
        _load(as_a_task(CheckpointReader(parent, model, "last")))
        with suppress(SystemExit):
            _save_or_exit(as_a_task(CheckpointWriter(parent, model)), 501)
    assert store.get(model, "w", "last")[0] == 501


def test_a_child_that_hears_late_of_its_opening_doesnt_lock_its_trainer_out(store, model, monkeypatch):
    def overtaken(*arguments):
        monkeypatch.undo()
        writer = reshard.Store._writer(*arguments)
        _save_or_exit(fast, 2)
        return writer

    slow, fast = (as_a_task(CheckpointWriter(store, model)) for _ in "12")
    monkeypatch.setattr(reshard.Store, "_writer", overtaken)
    with pytest.raises(SystemExit):
        _save_or_exit(slow, 1)
    save(store, model, 3)
    assert store.get(model, "w", "last")[0] == 3


def hear_of_no_launch(monkeypatch):
    """A client hears this around an upgrade."""
    monkeypatch.setattr(reshard.Store, "_newest_launch", lambda *_: None)


def know_no_launch(monkeypatch):
    """The catalog then refuses no first save either."""

    def unchecked(*arguments):
        return opens(*arguments[:-1], None if isinstance(arguments[-1], list) else arguments[-1])

    opens = reshard.Store._writer
    monkeypatch.setattr(reshard.Store, "_writer", unchecked)
    hear_of_no_launch(monkeypatch)


def test_checkpoints_show_a_successor_of_which_the_catalog_knows_nothing(cluster, store, model, monkeypatch):
    hear_of_no_launch(monkeypatch)
    with reshard.connect(cluster.url) as woken:
        assert not CheckpointReader(woken, model, "last").exists()
        save(store, model, 500)
        with pytest.raises(reshard.Conflict, match="since this trainer looked"):
            save(woken, model, 1)
        load(woken, model)
        save(woken, model, 501)


@pytest.mark.parametrize("event", ["dying trainer's save", "removal", "revert"])
def test_nothing_else_passes_for_such_a_successor(cluster, store, model, monkeypatch, event):
    with reshard.connect(cluster.url) as dead, reshard.connect(cluster.url) as dying:
        save(dead, model, 1)
        save(dying, model, 2)
        hear_of_no_launch(monkeypatch)
        load(store, model)
        if event == "removal":
            store.unpin(model, "last")
            store.remove(model, 2)
        elif event == "revert":
            store.revert(model, 1)
        else:
            save(dying, model, 3)
    save(store, model, 1000)
    assert store.get(model, "w", "last")[0] == 1000


@known_bug("first-save-is-unfenced-around-an-upgrade", certain=True)
def test_such_a_successor_may_come_while_the_first_save_plans(cluster, store, model, monkeypatch):
    know_no_launch(monkeypatch)
    planner = dcp.DefaultSavePlanner()
    planner.finish_plan = lambda plan: save(store, model, 500) or plan
    with reshard.connect(cluster.url) as woken, suppress(dcp.CheckpointException):
        assert not CheckpointReader(woken, model, "last").exists()
        writer = CheckpointWriter(woken, model)
        dcp.save({"w": torch.tensor([1])}, checkpoint_id="last", storage_writer=writer, planner=planner)
    assert store.get(model, "w", "last")[0] == 500


@known_bug("first-save-is-unfenced-around-an-upgrade", certain=True)
def test_such_a_successor_counts_though_its_checkpoints_are_gone(cluster, store, model, monkeypatch):
    know_no_launch(monkeypatch)
    with reshard.connect(cluster.url) as woken:
        assert not CheckpointReader(woken, model, "last").exists()
        save(store, model, 500)
        store.unpin(model, "last")
        store.remove(model, 1)
        with pytest.raises(reshard.Conflict, match="a later launch"):
            save(woken, model, 1)


@known_bug("first-save-is-unfenced-around-an-upgrade", certain=True)
def test_a_dying_trainers_first_save_that_commits_late_is_no_successors(cluster, store, model, monkeypatch):
    def looked_at_meanwhile(*arguments):
        writer = reshard.Store._writer(dying, *arguments)
        assert not CheckpointReader(store, model, "last").exists()
        return writer

    hear_of_no_launch(monkeypatch)
    with reshard.connect(cluster.url) as dying:
        monkeypatch.setattr(dying, "_writer", looked_at_meanwhile)
        save(dying, model, 1)
    save(store, model, 1000)
