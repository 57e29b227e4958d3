"""A trainer whose model a later launch has taken."""

from contextlib import suppress

import pytest
import torch
import torch.distributed.checkpoint as dcp
from known import known_bug

import reshard
from reshard.torch import CheckpointReader, CheckpointWriter, Publisher

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def test_a_replaced_publisher_takes_its_model_back_only_by_relaunching(cluster, store, model):
    tensors = {"w": torch.zeros(2)}
    with reshard.connect(cluster.url) as woken:
        old, live = Publisher(woken, model, tensors), Publisher(store, model, tensors)
        with pytest.raises(reshard.Conflict):
            old.publish().wait()
        with pytest.raises(reshard.Conflict, match="relaunch=True"):
            Publisher(woken, model, tensors)
        assert live.publish().wait() == 1
        assert Publisher(woken, model, tensors, relaunch=True).publish().wait() == 2


def save(store, model, step):
    dcp.save(
        {"w": torch.full((1,), step)}, checkpoint_id="last", storage_writer=CheckpointWriter(store, model)
    )


def test_a_replaced_trainers_save_does_not_become_the_last_checkpoint(cluster, store, model):
    with reshard.connect(cluster.url) as woken:
        save(woken, model, 1)
        save(store, model, 1000)
        for _ in range(2):
            with pytest.raises(dcp.CheckpointException, match="a later launch"):
                save(woken, model, 2)
    assert store.get(model, "w", "last")[0] == 1000
    # A trainer's own publisher doesn't replace it.
    Publisher(store, model, {"w": torch.zeros(1)}, relaunch=True).publish().wait()
    save(store, model, 1001)


@known_bug("first-save-of-a-woken-trainer", certain=True)
def test_nor_does_its_first_save(cluster, store, model):
    with reshard.connect(cluster.url) as woken:
        assert not CheckpointReader(woken, model, "last").exists()
        save(store, model, 1000)
        with suppress(dcp.CheckpointException):
            save(woken, model, 1)
    assert store.get(model, "w", "last")[0] == 1000
