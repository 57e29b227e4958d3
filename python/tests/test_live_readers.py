"""A reader of live weights checks them while they are served, and writes them in one pass."""

import numpy as np
import pytest

import reshard
from reshard import Shard

#: All tensors lie in one extent, and so in one piece.
COUNT, SHAPE = 3, (256, 4096)


class Engine:
    """It holds the right half of each tensor."""

    def __init__(self, url, model, node):
        random = np.random.default_rng(0)
        self.trained = [random.integers(1 << 14, size=SHAPE, dtype=np.uint16) for _ in range(COUNT)]
        self.weights = [np.zeros_like(it[:, 2048:]) for it in self.trained]
        shards = [Shard(f"w{at}", it) for at, it in enumerate(self.trained)]
        self.writer = reshard.connect(url).writer(model, shards)
        self.store = reshard.connect(url, node=node)
        shards = [Shard(f"w{at}", it, (0, 2048)) for at, it in enumerate(self.weights)]
        self.reader = self.store.reader(model, shards)
        self.reader._set_live()
        self.sync()

    def step(self, changed=(1,)):
        for at in changed:
            self.trained[at][::7, ::17] ^= 1
        return self.writer.publish().wait()

    def sync(self, changed=(1,), meanwhile=lambda: None):
        with self.reader.stage(self.step(changed)) as staged:
            before = [it.copy() for it in self.weights]
            checked = staged._check(None)
            assert checked.may_fail and all(map(np.array_equal, before, self.weights))
            meanwhile()
            staged._write(checked)
            assert self.reader.version == staged.version
        return self.is_exact()

    def is_exact(self):
        return all(map(np.array_equal, self.weights, (it[:, 2048:] for it in self.trained)))


@pytest.fixture(params=[True, False], ids=["node", "alone"])
def engine(cluster, model, request):
    return Engine(cluster.url, model, request.param)


def test_a_write_after_the_check_voids_the_version_until_the_next_sync(engine):
    assert engine.sync() and engine.sync(())

    def spoil():
        engine.weights[1][200, 5] ^= 4

    with pytest.raises(reshard.Unavailable, match="since they were checked"):
        engine.sync(meanwhile=spoil)
    assert engine.reader.version is None
    assert engine.sync()
    assert engine.sync((0, 2))


def test_the_pause_reads_no_unchanged_tensor_and_the_next_check_does(engine):
    def spoil():
        engine.weights[0][0, 0] ^= 4

    assert not engine.sync((2,), spoil)
    assert engine.sync((2,))


def test_overwritten_weights_never_bring_a_mirror(engine):
    for _ in range(3):
        for weight in engine.weights:
            weight[:] = 0
        assert engine.sync()
    # A mirror would be copied out whole, also over a tensor that hasn't changed.
    assert not engine.sync(meanwhile=lambda: engine.weights[0].fill(0))
