"""Bad input gives a reshard.Error that names the cause, and changes no array."""

import mmap
import pickle

import numpy as np
import pytest
import torch

import reshard
from reshard import InvalidArgument, Shard


@pytest.fixture
def published(store, model):
    """A model whose version 1 has two tensors of ones, "first" and "w"."""
    ones = np.ones((4, 4), np.float32)
    store.writer(model, [Shard("first", ones), Shard("w", ones)]).publish().wait()
    return model


def zeros(*shape, dtype=np.float32):
    return np.zeros(shape or (4, 4), dtype)


@pytest.mark.parametrize(
    ("shard", "cause"),
    [
        (Shard("w", np.frombuffer(bytes(64), np.float32).reshape(4, 4)), "read-only"),
        (Shard("w", torch.zeros(4).expand(4, 4)), "overlap"),
        (Shard("w", zeros(dtype=np.float16)), "f16"),
        (Shard("w", zeros(dtype=np.int32), cast=True), "i32"),
        (Shard("w", zeros(dtype=np.complex128)), "complex128"),
        (Shard("w", zeros(dtype=">f4")), ">f4"),
        (Shard("w", zeros(dtype=object)), "object"),
        (Shard("w", zeros(2, 4)), "whole tensor"),
        (Shard("w", zeros(2, 4), offset=(3, 0)), "out of range"),
        (Shard("w", zeros(2, 4), offset=(0,)), "dimensions"),
        (Shard("w", zeros(2, 4), offset=(0, 0), shape=(8, 4)), "shape"),
        (Shard("w", zeros(), offset=(-1, 0)), "offset"),
        (Shard("w", zeros(), offset=(0.0, 0)), "offset"),
        (Shard("w", zeros(), offset=(1 << 70, 0)), "offset"),
        (Shard("w", zeros(), shape="44"), "shape"),
        (Shard("w", zeros(), cast="yes"), "cast"),
        (Shard("w", [[0.0] * 4] * 4), "list"),
        (Shard("w", torch.zeros(4, 4, device="meta")), "device meta"),
        (Shard("w", torch.zeros(4, 4).to_sparse()), "sparse"),
        (Shard("w", torch.zeros(4, 4, dtype=torch.complex64).conj().imag), "negated"),
        (Shard("w", torch.zeros(4, 4, dtype=torch.complex64).conj()), "conjugated"),
        (Shard("w", torch.nn.UninitializedParameter()), "uninitialized"),
        (Shard("missing", zeros()), "missing"),
        (Shard(7, zeros()), "name"),
        (Shard("\ud800", zeros()), "name"),
        (("w", zeros()), "reshard.Shard"),
    ],
)
def test_a_bad_destination(store, published, shard, cause):
    first = zeros()
    with pytest.raises(reshard.Error, match=cause):
        store.reader(published, [Shard("first", first), shard]).fetch()
    with store.hold(published) as held, pytest.raises(reshard.Error, match=cause):
        held.read([Shard("first", first), shard])
    assert not first.any()


def test_overlapping_destinations(store, published):
    buffer = torch.zeros(7, 4)
    with pytest.raises(InvalidArgument, match="overlap"):
        store.reader(published, [Shard("first", buffer[:4]), Shard("w", buffer.numpy()[3:])])


def resized():
    array = zeros()
    return array, lambda: array.resize((1000, 1000), refcheck=False), "resized"


def base_resized():
    base = zeros(8, 4)
    return base[4:], lambda: base.resize((2, 2), refcheck=False), "freed or resized"


def unmapped():
    memory = mmap.mmap(-1, 64)
    return np.ndarray((4, 4), np.float32, memory), memory.close, "closed"


def storage_freed():
    tensor = torch.zeros(8, 4)[4:]
    return tensor, lambda: tensor.untyped_storage().resize_(0), "freed"


def storage_replaced():
    tensor = torch.nn.Parameter(torch.zeros(4, 4))
    return tensor, lambda: setattr(tensor, "data", torch.zeros(4, 4)), "replaced"


def tensor_resized():
    tensor = torch.zeros(4, 4)
    return tensor, lambda: tensor.resize_(2, 2), "resized"


def transposed():
    tensor = torch.zeros(4, 4)
    return tensor, tensor.t_, "strides"


def retyped():
    tensor = torch.zeros(4, 4)
    return tensor, lambda: setattr(tensor, "data", tensor.view(torch.int32)), "dtype"


@pytest.mark.parametrize(
    "case",
    [resized, base_resized, unmapped, storage_freed, storage_replaced, tensor_resized, transposed, retyped],
)
def test_an_array_that_changed_since_opening(store, published, case):
    array, change, cause = case()
    first = zeros()
    shards = [Shard("first", first), Shard("w", array)]
    writer, reader = store.writer(published, shards), store.reader(published, shards)
    with reader.stage() as staged:
        change()
        for call in (writer.publish, reader.fetch, staged.apply):
            with pytest.raises(InvalidArgument, match=f'"w".*{cause}'):
                call()
        assert not first.any()
        reader.rebind([Shard("first", first), Shard("w", zeros())])
        staged.apply()
    assert first.all()
    assert store.latest(published) == 1


def test_a_destination_that_was_made_read_only(store, published):
    array = zeros()
    reader = store.reader(published, [Shard("w", array)])
    array.flags.writeable = False
    with pytest.raises(InvalidArgument, match="read-only"):
        reader.fetch()
    assert not array.any()


@pytest.mark.parametrize(
    "other",
    [
        Shard("first", zeros(2, 4), offset=(0, 0)),
        Shard("w", zeros(2, 4), offset=(2, 0)),
        Shard("w", zeros(1, 4), offset=(0, 0)),
        Shard("w", zeros(2, 4, dtype=np.int32), offset=(0, 0)),
    ],
)
def test_other_arrays_with_other_boxes(store, published, other):
    reader = store.reader(published, [Shard("w", zeros(2, 4), offset=(0, 0))])
    with pytest.raises(InvalidArgument, match="same boxes"):
        reader.rebind([other])


def test_closed_handles(store, published):
    array = zeros()
    shards = [Shard("w", array)]
    writer, reader = store.writer(published, shards), store.reader(published, shards)
    staged, held = reader.stage(), store.hold(published)
    calls = {
        staged: staged.apply,
        reader: reader.fetch,
        writer: writer.publish,
        held: lambda: held.read(shards),
        store: lambda: store.latest(published),
    }
    for handle, call in calls.items():
        handle.close()
        handle.close()
        with pytest.raises(InvalidArgument, match="is closed"):
            call()
        with pytest.raises(InvalidArgument, match="pickled"):
            pickle.dumps(handle)
    assert not array.any()


def test_closing_a_store_closes_what_it_opened(store, published):
    staged = store.reader(published, [Shard("w", zeros())]).stage()
    store.close()
    with pytest.raises(InvalidArgument, match="is closed"):
        staged.apply()


def test_a_missing_rank_is_named(store, model):
    with pytest.raises(reshard.Timeout, match="rank 1"):
        store.writer(
            model, [Shard("w", zeros(), shape=(4, 4))], rank=0, world_size=2, launch=store.launch(), timeout=2
        )


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        (lambda store, model: store.writer(model, [], rank=0), "world_size"),
        (lambda store, model: store.writer(model, [], world_size=2, launch=store.launch()), "rank"),
        (lambda store, model: store.writer(model, [], rank=0, world_size=2, run="job"), "`launch=`"),
        (lambda store, model: store.writer(model, [], rank=0, world_size=2, launch="job"), "not a launch"),
        (lambda store, model: store.writer(model, [], rank=2, world_size=2, launch=store.launch()), "rank"),
        (lambda store, model: store.writer(model, [], rank="0", world_size=2, launch=store.launch()), "rank"),
        (
            lambda store, model: store.writer(
                model, [Shard("w", zeros())], rank=0, world_size=2, launch=store.launch()
            ),
            "shape",
        ),
        (lambda store, model: store.writer(model, [Shard("w", zeros(), offset=(4, 0))]), "shape"),
        (lambda store, model: store.writer(model, [Shard("w", zeros(), store_as="i8")]), "i8"),
        (lambda store, model: store.writer(model, [Shard("w", zeros(), store_as=[])]), "dtype"),
        (lambda store, model: store.writer(model, [Shard("w", zeros())], aliases={"a": "b"}), '"b"'),
        (lambda store, model: store.writer(model, Shard("w", zeros())), "list of"),
        (lambda store, model: store.writer(model, [Shard("w", zeros())]).publish(meta=np.nan), "JSON"),
        (lambda store, model: store.reader("", []), "model"),
        (lambda store, model: store.latest(None), "model"),
        (lambda store, model: store.latest(model, timeout=np.nan), "timeout"),
        (lambda store, model: store.latest(model, timeout="1"), "timeout"),
        (lambda store, model: store.hold(model, 1, after=0), "not both"),
        (lambda store, model: store.hold(model, -1), "version"),
        (lambda store, model: store.hold(model, True), "version"),
        (lambda store, model: store.configure(model, retain=0), "retain"),
        (lambda store, model: store.configure(model, durability="tape"), "tape"),
        (lambda store, model: store.remove(model, None), "version"),
        (lambda store, model: store.get(model, "w", index=4), "out of range"),
        (lambda store, model: store.get(model, "w", index=(0, 0, 0)), "3 dimensions"),
        (lambda store, model: store.get(model, "w", index=(..., ...)), "Ellipsis"),
        (lambda store, model: store.get(model, "w", index=(None,) * 70), "dimensions"),
        (lambda store, model: store.get(model, "w", index=[0, 1]), "slice"),
        (lambda store, model: store.get(model, "w", index=np.s_[::0]), "step"),
        (lambda store, model: reshard.connect("http://127.0.0.1"), "URL"),
        (lambda store, model: reshard.connect(b"reshard://"), "url"),
    ],
)
def test_a_bad_argument(store, published, call, cause):
    with pytest.raises(InvalidArgument, match=cause):
        call(store, published)


def test_what_does_not_exist(store, published):
    for arguments in (
        ("no model", "w"),
        (published, "no tensor"),
        (published, "w", 9),
        (published, "w", "pin"),
    ):
        with pytest.raises(reshard.NotFound):
            store.get(*arguments)
