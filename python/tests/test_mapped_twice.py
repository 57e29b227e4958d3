"""Arrays that are the same bytes of a file get a version only if it gives them the same values."""

import os

import numpy as np
import pytest
import torch

import reshard
from reshard import Shard

#: More than one pass of the comparison takes.
SHAPE = (1100, 1000)
VALUES = np.random.default_rng(0).integers(2048, size=SHAPE).astype(np.float32)


def publish(store, model, **tensors):
    with store.writer(model, [Shard(name, values) for name, values in tensors.items()]) as writer:
        return writer.publish().wait()


def changed_at(*index):
    values = VALUES.copy()
    values[index] = -1
    return values


def fetch(store, model, shards):
    with store.reader(model, shards) as reader:
        reader.fetch()


def copy(store, model, shards):
    view = [Shard(name, np.empty(SHAPE, np.float32)) for name in "ab"]
    with store.reader(model, view) as reader, reader.stage() as staged:
        staged.copy(shards)


def read_held(store, model, shards):
    with store.hold(model) as held:
        held.read(shards)


@pytest.fixture
def file(tmp_path):
    np.ones(SHAPE, np.float32).tofile(tmp_path / "file")
    return tmp_path / "file"


def refuse(read, store, model, shards, file):
    before = file.read_bytes()
    with pytest.raises(reshard.InvalidArgument, match="mapped twice"):
        read(store, model, shards)
    assert file.read_bytes() == before


every_read = pytest.mark.parametrize("read", [fetch, copy, read_held])


@every_read
@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("dtype", [np.float32, np.float16], ids=["as stored", "cast"])
def test_one_file_mapped_for_two_tensors_that_differ_is_refused_unwritten(
    store, model, file, read, dtype, order
):
    shards = [Shard(name, np.memmap(file, dtype, shape=SHAPE, order=order), cast=True) for name in "ab"]
    for index in (0, 0), (-1, -1):
        publish(store, model, a=VALUES, b=changed_at(*index))
        refuse(read, store, model, shards, file)
    publish(store, model, a=VALUES, b=VALUES)
    read(store, model, shards)
    assert (shards[0].array == VALUES).all()


@every_read
def test_boxes_of_one_tensor_may_share_a_file_only_where_they_agree(store, model, file, read):
    publish(store, model, a=VALUES, b=VALUES)
    first, second = (np.memmap(file, np.float32, shape=SHAPE) for _ in range(2))
    refuse(read, store, model, [Shard("a", first[:700], (0, 0)), Shard("a", second[1:701], (0, 0))], file)
    refuse(read, store, model, [Shard("a", first), Shard("a", second[::-1])], file)
    read(store, model, [Shard("a", first[:700], (0, 0)), Shard("a", second[300:], (300, 0))])
    assert (first == VALUES).all()


@every_read
def test_mappings_that_share_no_element_may_differ(store, model, file, read):
    publish(store, model, a=VALUES, b=-VALUES)
    halves = [np.memmap(file, np.float16, shape=(*SHAPE, 2))[..., at] for at in range(2)]
    for arrays in (
        halves,
        *([np.memmap(file, np.float32, it, shape=SHAPE) for it in ("c", to)] for to in ("c", "r+")),
    ):
        read(store, model, [Shard(name, array, cast=True) for name, array in zip("ab", arrays, strict=True)])
        assert (arrays[0] == VALUES).all() and (arrays[1] == -VALUES).all()


@every_read
def test_torch_tensors_on_two_names_of_one_file_are_refused(store, model, file, read):
    publish(store, model, a=VALUES, b=changed_at(5, 5))
    os.link(file, file.with_name("link"))
    tensors = [
        torch.from_file(str(it), True, VALUES.size, dtype=torch.float16)
        for it in (file, file.with_name("link"))
    ]
    shards = [Shard(name, it.view(SHAPE), cast=True) for name, it in zip("ab", tensors, strict=True)]
    refuse(read, store, model, shards, file)


def test_a_clash_that_only_the_write_shows_fails_and_leaves_no_version(store, model, file):
    """Mappings by two names, of which one is deleted, can't be told from those of two files."""
    os.link(file, link := file.with_name("link"))
    shards = [
        Shard("a", np.memmap(file, np.float32, shape=SHAPE)),
        Shard("b", np.memmap(link, np.float32, shape=SHAPE)),
    ]
    link.unlink()
    publish(store, model, a=VALUES, b=VALUES)
    with store.reader(model, shards) as reader:
        assert reader.fetch() == 1
        publish(store, model, a=VALUES, b=changed_at(5, 5))
        with pytest.raises(reshard.InvalidArgument, match="mapped twice"):
            reader.fetch()
        assert reader.version is None
        publish(store, model, a=-VALUES, b=-VALUES)
        assert reader.fetch() == 3 and (shards[0].array == -VALUES).all()


def test_a_reader_keeps_its_version_when_a_delta_is_refused_and_takes_the_next(store, model, file):
    a, b = VALUES.copy(), VALUES.copy()
    shards = [Shard(name, np.memmap(file, np.float16, shape=SHAPE), cast=True) for name in "ab"]
    with store.writer(model, [Shard("a", a), Shard("b", b)]) as writer:
        writer.publish().wait()
        with store.reader(model, shards) as reader:
            reader.fetch()
            b[7, 7] = -1
            writer.publish().wait()
            refuse(lambda *_: reader.fetch(), store, model, shards, file)
            assert reader.version == 1
            a[7, 7] = -1
            writer.publish().wait()
            assert reader.fetch() == 3 and (shards[0].array == a).all()
