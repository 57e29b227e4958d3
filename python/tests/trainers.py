"""Three trainers that each claim a model, resume from "last" and save twice, in a random order."""

import pickle
import random
from multiprocessing.reduction import ForkingPickler

import torch
import torch.distributed.checkpoint as dcp

from reshard.torch import CheckpointReader, CheckpointWriter

#: How a reader or a writer gets to where it is used.
WAYS = {
    "direct": lambda it: it,
    "task": lambda it: ForkingPickler.loads(ForkingPickler.dumps(it)),
    "pickle": lambda it: pickle.loads(pickle.dumps(it)),
}


def save(writer, value, **options):
    """The error of a save that is refused, or None."""
    try:
        dcp.save({"w": torch.tensor([value])}, checkpoint_id="last", storage_writer=writer, **options)
    except dcp.CheckpointException as failure:
        ((error, _),) = failure.failures.values()
        assert error.code == "launch_replaced", error
        return error
    return None


def resume(reader):
    state = {"w": torch.tensor([0])}
    if reader.exists():
        dcp.load(state, storage_reader=reader)
    return int(state["w"])


class Race:
    """It asserts that a save is taken just if its trainer has claimed last, and then rests on "last"."""

    def __init__(self, connect, model, way, seed):
        self.model, self._send, self._random = model, WAYS[way], random.Random(seed)
        self.owner, self.last, self.refusals = None, 0, 0
        self._left = [self._train(connect, index) for index in range(3)]

    def advance(self, moves=12):
        for _ in range(moves):
            if self._left and next(trainer := self._random.choice(self._left), True):
                self._left.remove(trainer)

    def _train(self, connect, index):
        with connect() as store:
            store.claim(self.model)
            self.owner = index
            yield
            own = resume(self._send(CheckpointReader(store, self.model, "last")))
            for value in (100 * index + 1, 100 * index + 2):
                yield
                refusal = save(self._send(CheckpointWriter(store, self.model)), value)
                assert (refusal is None) == (self.owner == index), (self.model, index, refusal)
                if refusal:
                    self.refusals += 1
                else:
                    assert own == self.last, f"{self.model}: {own} was saved over {self.last}"
                    self.last = own = value
