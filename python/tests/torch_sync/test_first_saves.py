"""A trainer's first save, where that is made in a child, or the catalog knows no launch."""

import multiprocessing
from multiprocessing.reduction import ForkingPickler

import pytest
import torch
import torch.distributed.checkpoint as dcp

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


def test_a_child_that_hears_late_of_its_opening_doesnt_lock_its_trainer_out(store, model, monkeypatch):
    def overtaken(*arguments):
        monkeypatch.undo()
        writer = reshard.Store._writer(*arguments)
        _save_or_exit(fast, 2)
        return writer

    slow, fast = (ForkingPickler.loads(ForkingPickler.dumps(CheckpointWriter(store, model))) for _ in "12")
    monkeypatch.setattr(reshard.Store, "_writer", overtaken)
    with pytest.raises(SystemExit):
        _save_or_exit(slow, 1)
    save(store, model, 3)
    assert store.get(model, "w", "last")[0] == 3


def hear_of_no_launch(monkeypatch):
    """A client hears this around an upgrade."""
    monkeypatch.setattr(reshard.Store, "_newest_launch", lambda *_: None)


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
