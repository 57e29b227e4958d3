"""A trainer whose model a later launch has taken."""

from contextlib import suppress

import pytest
import torch
import torch.distributed.checkpoint as dcp
from known import known_bug

import reshard
from reshard.torch import CheckpointWriter, Publisher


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


@known_bug("woken-trainer-saves-over-a-later-checkpoint", certain=True)
@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_replaced_trainers_save_does_not_become_the_last_checkpoint(cluster, store, model):
    def save(connection, step):
        state = {"w": torch.full((1,), step)}
        dcp.save(state, checkpoint_id="last", storage_writer=CheckpointWriter(connection, model))

    with reshard.connect(cluster.url) as woken:
        save(woken, 1)
        save(store, 1000)
        with suppress(dcp.CheckpointException):
            save(woken, 2)
    assert store.get(model, "w", "last")[0] == 1000
