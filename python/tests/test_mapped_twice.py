"""Arrays that have one file's bytes at two addresses are refused by every read, which writes nothing."""

import os

import numpy as np
import pytest
import torch

import reshard
from reshard import Shard

SHAPE = (1100, 100)
VALUES = np.random.default_rng(0).integers(2048, size=SHAPE).astype(np.float32)


def publish(store, model, **tensors):
    with store.writer(model, [Shard(name, values) for name, values in tensors.items()]) as writer:
        return writer.publish().wait()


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
def test_one_file_mapped_for_two_tensors_is_refused(store, model, file, read, dtype, order):
    shards = [Shard(name, np.memmap(file, dtype, shape=SHAPE, order=order), cast=True) for name in "ab"]
    for second in (VALUES, -VALUES):
        publish(store, model, a=VALUES, b=second)
        refuse(read, store, model, shards, file)


@every_read
def test_boxes_of_two_mappings_may_not_share_bytes(store, model, file, read):
    publish(store, model, a=VALUES, b=VALUES)
    first, second = (np.memmap(file, np.float32, shape=SHAPE) for _ in range(2))
    refuse(read, store, model, [Shard("a", first[:701], (0, 0)), Shard("a", second[700:], (700, 0))], file)
    refuse(read, store, model, [Shard("a", first), Shard("a", second[::-1])], file)
    read(store, model, [Shard("a", first[:700], (0, 0)), Shard("a", second[700:], (700, 0))])
    assert (first == VALUES).all()


@every_read
def test_private_mappings_and_views_of_one_mapping_may_differ(store, model, file, read):
    publish(store, model, a=VALUES, b=-VALUES)
    pairs = np.memmap(file, np.float16, shape=(*SHAPE, 2))
    for arrays in (
        [pairs[..., 0], pairs[..., 1]],
        *([np.memmap(file, np.float32, it, shape=SHAPE) for it in ("c", to)] for to in ("c", "r+")),
    ):
        read(store, model, [Shard(name, array, cast=True) for name, array in zip("ab", arrays, strict=True)])
        assert (arrays[0] == VALUES).all() and (arrays[1] == -VALUES).all()


@every_read
@pytest.mark.parametrize("is_deleted", [False, True])
def test_tensors_on_two_names_of_one_file_are_refused(store, model, file, read, is_deleted):
    publish(store, model, a=VALUES, b=-VALUES)
    os.link(file, link := file.with_name("link"))
    tensors = [torch.from_file(str(it), True, VALUES.size, dtype=torch.float16) for it in (file, link)]
    if is_deleted:
        link.unlink()
    shards = [Shard(name, it.view(SHAPE), cast=True) for name, it in zip("ab", tensors, strict=True)]
    refuse(read, store, model, shards, file)
