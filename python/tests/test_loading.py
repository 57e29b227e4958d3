"""A first version that goes straight into the arrays."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard
from reshard import Shard

#: The reader's columns take two batches, and those of the small tensor share one.
SHAPES = {"large": (3072, 8192), "small": (8, 8192)}


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_a_load_is_exact_and_the_next_version_comes_as_changes(store, model, dtype):
    random = np.random.default_rng(0)
    bits = {name: random.integers(1 << 14, size=shape, dtype=np.uint16) for name, shape in SHAPES.items()}
    writer = store.writer(model, [Shard(name, it.view(np.float16)) for name, it in bits.items()])
    arrays = {name: np.zeros_like(it[:, 100:], dtype) for name, it in bits.items()}
    casts = dtype != np.float16
    reader = store.reader(model, [Shard(name, it, (0, 100), cast=casts) for name, it in arrays.items()])
    for version in 1, 2:
        bits["large"][::9, ::31] ^= 1
        assert reader.load(writer.publish().wait()) == reader.version == reader.last_read.version == version
        assert all(np.array_equal(arrays[name], it.view(np.float16)[:, 100:]) for name, it in bits.items())
        assert (reader.last_read.reason is None) == (version == 2 and not casts)


def test_a_load_that_is_refused_writes_nothing(store, model):
    array = np.full(8, 7, np.uint8)
    reader = store.reader(model, [Shard("w", array), Shard("absent", np.zeros(1, np.uint8))])
    with pytest.raises(reshard.NotFound):
        reader.load()
    store.writer(model, [Shard("w", np.zeros(8, np.uint8))]).publish().wait()
    with pytest.raises(reshard.Error, match="absent"):
        reader.load()
    assert reader.version is None and (array == 7).all()


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_shared_arrays_that_another_writes_during_a_load_have_no_version(store, model, tmp_path, dtype):
    weights = np.ones(40 << 20, np.float16)
    store.writer(model, [Shard("w", weights)]).publish().wait()
    ours, theirs = (np.memmap(tmp_path / "w", dtype, mode, shape=weights.shape) for mode in ("w+", "r+"))
    reader = store.reader(model, [Shard("w", ours, cast=True)])
    with ThreadPoolExecutor(1) as pool:
        loaded, probes = pool.submit(reader.load), theirs[:: 1 << 20]
        while not (loaded.done() or probes.any()):
            time.sleep(0.001)
        probes[probes.argmax()] = 2
        assert loaded.result() == 1
    assert reader.version is None
