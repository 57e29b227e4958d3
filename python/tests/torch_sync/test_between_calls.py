"""A target's memory is its owner's alone between calls and after `close`, even if it is shared."""

import subprocess
import sys
import time

import pytest
import torch
from faults.rig import PATIENCE

from reshard.torch import Subscriber

from .traits import publish

#: A pass over this many elements lasts long enough for one of the pauses to end inside it.
SIZE = 16 << 20
PAUSES_S = [0.0005 * turn for turn in range(1, 11)]

FREES = f"""
import mmap, sys, time, numpy as np, reshard

store, model, way = reshard.connect(), *sys.argv[1:]
for pause_s in {PAUSES_S}:
    with mmap.mmap(-1, {4 * SIZE}) as memory:
        if way == "torch":
            import torch, reshard.torch

            target = dict(w=torch.frombuffer(memory, dtype=torch.float32))
            reader = reshard.torch.Subscriber(store, model, target)
        else:
            target = [reshard.Shard("w", np.ndarray({SIZE}, np.float32, memory))]
            reader = store.reader(model, target)
        with reader:
            assert reader.fetch() == 1
            time.sleep(pause_s)
        del reader, target
"""


@pytest.mark.parametrize("way", ["torch", "numpy"])
def test_shared_memory_may_be_freed_once_its_reader_is_closed(store, model, way):
    publish(store, model, {"w": torch.ones(SIZE)})
    ended = subprocess.run([sys.executable, "-c", FREES, model, way], capture_output=True, timeout=PATIENCE)
    assert ended.returncode == 0, ended.stderr.decode()


def test_a_tensor_beside_a_shared_one_may_be_offloaded_after_a_fetch(store, model):
    shared = torch.ones(SIZE).share_memory_()
    publish(store, model, {"shared": shared, "private": torch.ones(64)})
    for pause_s in PAUSES_S:
        target = {"shared": shared, "private": torch.zeros(64)}
        with Subscriber(store, model, target) as subscriber:
            assert subscriber.fetch() == 1
            time.sleep(pause_s)
            assert target["private"].untyped_storage().resize_(0).nbytes() == 0
