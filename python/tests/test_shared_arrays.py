"""`version` is true of arrays that another process can write."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from faults.rig import publish, until

import reshard


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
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


def test_strided_shards_with_overlapping_boxes_are_watched_without_their_gaps(store, model, tmp_path):
    weights = np.random.default_rng(0).random((300, 200), np.float32)
    store.writer(model, [reshard.Shard("w", weights)]).publish().wait()
    shared = np.memmap(tmp_path / "weights", np.float32, "w+", shape=(3, 400, 400))
    views = [shared[0, :300, :200], shared[1, ::-2, :250].T, shared[2, :0, :200]]
    reader = store.reader(model, [reshard.Shard("w", it, (0, 0), weights.shape) for it in views])
    reader.fetch()
    shared[:, :, 300:] = 1
    for view in views[:2]:
        assert reader.version == 1
        view[-1, -1] *= -1
        assert reader.version is None
        view[-1, -1] *= -1


def test_a_mix_shows_while_another_threads_apply_waits_for_the_stores(own_cluster, model, tmp_path):
    shared, weights = np.memmap(tmp_path / "weights", np.int32, "w+", shape=1 << 16), np.arange(1 << 16)
    with reshard.connect() as store, ThreadPoolExecutor() as pool:
        writer = store.writer(model, [reshard.Shard("w", weights := weights.astype(np.int32))])
        reader = store.reader(model, [reshard.Shard("w", shared)])
        reader.fetch(writer.publish().wait())
        weights[::100] += 1
        with reader.stage(writer.publish().wait()) as staged:
            shared[:512] += 7

            def has_the_arrays():
                with pytest.raises(reshard.Timeout) as raised:
                    staged.apply(timeout=0)
                return "another thread" in str(raised.value)

            with own_cluster.paused():
                applying = pool.submit(staged.apply)
                until(has_the_arrays, "the other thread's call")
                assert reader.version is None
            assert applying.result() == reader.version == 2


def test_the_list_keeps_the_last_write_for_arrays_that_another_has_half_written(store, model, tmp_path):
    shared = np.memmap(tmp_path / "weights", np.int32, "w+", shape=1024)
    publish(store, model, 1)
    with store.reader(model, [reshard.Shard("w", shared)], name="ours") as reader:
        store.wait_applied(model, reader.fetch(), names=["ours"])
        shared[:512] += 1
        assert [it.version for it in store.readers(model)] == [1]
        assert reader.version is None
