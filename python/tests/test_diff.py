"""`Store.diff` and `reshard diff`, against NumPy."""

import itertools
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard
from reshard import Shard

SHAPES = {
    "scalar": ("f8", ()),
    "empty": ("f4", (0, 3)),
    "wide": ("i8", (70, 1001)),
    "complex": ("c8", (33, 7)),
    "single": ("f4", (301, 1000)),
    **{f"half.{it}": ("f2", (211, 1003)) for it in range(7)},
    "packed": ("u1", (1001, 513)),
    "frozen": ("u2", (50, 50)),
}


def random_model(random, shapes=SHAPES):
    def array(dtype, shape):
        size = int(np.prod(shape)) * np.dtype(dtype).itemsize
        return random.integers(0, 256, size, np.uint8).view(dtype).reshape(shape)

    return {name: array(*it) for name, it in shapes.items()}


def bytes_of(array):
    return array.reshape(-1).view(np.uint8)


def train(random, weights, share):
    """Few bits and a seventh of the bytes take part, so many elements change and change back."""
    for name, array in weights.items():
        if name != "frozen" and (size := array.nbytes):
            places = random.integers(0, size, int(size * share) + 1) // 7 * 7
            bytes_of(array)[places] ^= random.choice(np.array([1, 0x80], np.uint8), len(places))


def differing(old, new):
    return int((bytes_of(old) != bytes_of(new)).reshape(-1, old.itemsize).any(axis=1).sum())


def assert_exact(store, model, versions, pairs=None):
    for a, b in pairs or itertools.product(versions, repeat=2):
        diff = store.diff(model, a, b)
        expected = {name: differing(versions[a][name], it) for name, it in versions[b].items()}
        assert {name: it.changed for name, it in diff.tensors.items()} == expected, (a, b)
        assert (diff.a, diff.b, diff.changed) == (a, b, sum(expected.values()))


class Trainer:
    """Ranks that each have some rows or columns of every matrix, and all have the scalar."""

    def __init__(self, store, model, weights, ranks=1, axis=0):
        def shard(name, array, rank):
            if array.ndim < 2:
                return Shard(name, array, (), ())
            start, end = (array.shape[axis] * it // ranks for it in (rank, rank + 1))
            part = array[:, start:end] if axis else array[start:end]
            return Shard(name, part, (0, start) if axis else (start, 0), array.shape)

        def open_rank(rank):
            shards = [shard(name, it, rank) for name, it in weights.items()]
            return store.writer(model, shards, rank=rank, world_size=ranks, launch=launch)

        store.configure(model, retain=100)
        launch, self.weights, self.steps = store.launch(), weights, itertools.count()
        with ThreadPoolExecutor(ranks) as pool:
            self.writers = list(pool.map(open_rank, range(ranks)))

    def publish(self):
        step = next(self.steps)
        (version,) = {it.wait() for it in [writer.publish(step=step) for writer in self.writers]}
        return {version: {name: it.copy() for name, it in self.weights.items()}}


@pytest.mark.parametrize(("ranks", "axis"), [(1, 0), (3, 1)])
def test_any_two_versions_differ_by_what_numpy_counts(store, model, ranks, axis):
    random = np.random.default_rng(ranks)
    trainer = Trainer(store, model, weights := random_model(random), ranks, axis)
    versions = trainer.publish()
    for share in (0, 1e-4, 0.05, 0.05, 0.3):
        train(random, weights, share)
        versions |= trainer.publish()
    for it in weights.values():
        bytes_of(it)[:] = random.integers(0, 256, it.nbytes, np.uint8)
    versions |= trainer.publish()
    versions[store.revert(model, 3)] = versions[3]
    assert_exact(store, model, versions)


def test_versions_that_are_cut_in_other_ways_are_compared_by_their_elements(store, model):
    random, versions = np.random.default_rng(0), {}
    weights = random_model(random)
    for ranks, axis in [(2, 0), (3, 1), (2, 0)]:
        train(random, weights, 0.01)
        versions |= Trainer(store, model, weights, ranks, axis).publish()
    assert_exact(store, model, versions)


def test_only_deltas_move_while_the_stores_have_them_and_a_large_tensor_is_read_in_parts(cluster, model):
    random = np.random.default_rng(0)
    weights = random_model(random, {"large": ("u2", (9000, 4001)), "small": ("f4", (3, 3))})
    with reshard.connect(node=False) as store:
        trainer = Trainer(store, model, weights)
        versions = trainer.publish()
        for _ in range(2):
            train(random, weights, 1e-4)
            versions |= trainer.publish()
        versions[store.revert(model, 1)] = versions[1]
        before = store.traffic().received
        assert_exact(store, model, versions, [(3, 1), (3, 4)])
        assert store.traffic().received - before < weights["large"].nbytes / 100
        versions |= Trainer(store, model, weights, ranks=2).publish()
        assert_exact(store, model, versions, [(1, 5)])


@pytest.fixture
def remodelled(store, model):
    def publish(step, aliases, **tensors):
        shards = [Shard(name.replace("file_", ".files/"), it) for name, it in tensors.items()]
        store.writer(model, shards, aliases=aliases).publish(step=step).wait()

    zeros, file = np.zeros(4, np.float32), np.frombuffer(b"{}", np.uint8)
    aliases, same = {"head": "w"}, {"same": np.full(2, np.nan), "file_same": file}
    before = {"gone": zeros, "grown": zeros, "cast": zeros, "file_config": file}
    publish(10, aliases | {"untied": "w"}, w=zeros, **same, **before)
    after = {
        "new": zeros[:3],
        "grown": zeros.reshape(2, 2),
        "cast": zeros.view("i4"),
        "file_config": file[:1],
    }
    publish(20, aliases, w=np.float32([-0.0, 0, 0, 0]), untied=zeros + 1, **same, **after)
    return model


def test_tensors_may_be_added_removed_reshaped_or_untied(store, remodelled):
    diff = store.diff(remodelled, "step:10", 2)
    assert diff.tensors == {
        "w": ("changed", 1, 4),
        "head": ("changed", 1, 4),
        "untied": ("changed", 4, 4),
        "same": ("same", 0, 2),
        "new": ("added", None, 3),
        "gone": ("removed", None, 4),
        "grown": ("reshaped", None, 4),
        "cast": ("retyped", None, 4),
    }
    assert (diff.changed, diff.elements, diff.changed_fraction, diff.files) == (5, 10, 0.5, ("config",))
    assert [diff.tensors[it].changed_fraction for it in ("w", "new")] == [0.25, None]
    assert store.diff(remodelled, 2, 1).tensors["new"].status == "removed"
    for a, error in [(3, reshard.NotFound), (None, reshard.InvalidArgument), ("1", reshard.InvalidArgument)]:
        with pytest.raises(error):
            store.diff(remodelled, a, 2)


def test_the_command_says_the_same_and_leaves_no_hold(cluster, store, remodelled):
    def run(*arguments):
        command = [sys.executable, "-m", "reshard", "diff", remodelled, *arguments]
        return subprocess.run(command, capture_output=True, text=True)

    found, diff = json.loads(run("1", "step:20", "--json").stdout), store.diff(remodelled, 1, 2)
    tensors = {it["name"]: (it["status"], it["changed"], it["elements"]) for it in found["tensors"]}
    assert (tensors, found["changed"], found["elements"], found["files"]) == (diff.tensors, 5, 10, ["config"])
    lines = [" ".join(line.split()) for line in run("1", "2").stdout.splitlines()]
    assert "1 (step 10) to 2 (step 20)" in lines[0] and "5 of 10 elements (50%) and 7 of 8" in lines[0]
    assert {"grown reshaped - f32 [4] to f32 [2, 2]", "w 25% 1 f32 [4]"} < set(lines)
    assert lines[-1] == "These files differ: config"
    assert run("1", "3").returncode == 3
    assert [it for it in cluster.status()["holds"] if it["model"] == remodelled] == []
