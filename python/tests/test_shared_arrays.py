"""`version` is true of arrays that another process can write."""

import numpy as np
import pytest
from faults.rig import publish
from known import known_bug

import reshard

CASTS = pytest.param(np.float16, marks=known_bug("killed-reader-leaves-shared-arrays-mixed", certain=True))


@pytest.mark.parametrize("dtype", [np.float32, CASTS])
def test_a_reader_names_no_version_for_arrays_that_another_has_half_written(store, model, tmp_path, dtype):
    ours = np.memmap(tmp_path / "weights", dtype, "w+", shape=100_000)
    theirs, weights = np.memmap(tmp_path / "weights", dtype, "r+"), np.ones(ours.size, np.float32)
    reader = store.reader(model, [reshard.Shard("w", ours, cast=dtype != np.float32)])
    with store.writer(model, [reshard.Shard("w", weights)]) as writer:
        # The first comes whole, and the second as patches.
        for _ in range(2):
            weights[::100] += 1
            version = writer.publish().wait()
            assert reader.fetch() == reader.version == version
            theirs[:50_000] += 1
            assert reader.version is None
            theirs[:50_000] -= 1
            assert reader.version == version


def test_readers_of_one_version_keep_their_number_until_one_moves_on(store, model, tmp_path):
    arrays = [np.memmap(tmp_path / "weights", np.int32, mode, shape=1024) for mode in ("w+", "r+")]
    first, second = (store.reader(model, [reshard.Shard("w", it)]) for it in arrays)
    publish(store, model, 1)
    assert (first.fetch(), second.fetch(), first.version, second.version) == (1, 1, 1, 1)
    publish(store, model, 2)
    assert (second.fetch(), first.version, second.version) == (2, None, 2)
