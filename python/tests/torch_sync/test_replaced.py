"""A Publisher whose model a later launch has taken."""

import pytest
import torch

import reshard
from reshard.torch import Publisher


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
