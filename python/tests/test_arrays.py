"""Dtypes, strides and casts, in NumPy and torch."""

import ctypes
import itertools
import sys
import threading
import tracemalloc

import numpy as np
import pytest
import torch

from reshard import Shard
from reshard._dtypes import FRAMEWORK_NAMES, numpy_dtype


def random_tensor(name, shape):
    """Any bit pattern, NaNs included."""
    dtype = getattr(torch, FRAMEWORK_NAMES[name])
    size = (*shape[:-1], shape[-1] * dtype.itemsize)
    generator = torch.Generator().manual_seed(1)
    return torch.randint(2 if name == "bool" else 256, size, dtype=torch.uint8, generator=generator).view(
        dtype
    )


def as_numpy(tensor, name):
    return tensor.contiguous().view(torch.uint8).numpy().view(numpy_dtype(name))


@pytest.mark.parametrize("name", FRAMEWORK_NAMES)
def test_every_dtype_crosses_between_strided_numpy_and_torch(store, model, name):
    tensor = random_tensor(name, (12, 10))
    array = as_numpy(tensor, name).copy()
    shards = [Shard("torch", tensor.t()[::2]), Shard("numpy", array[::-1, 1::3])]
    store.writer(model, shards).publish().wait()

    into_numpy, into_torch = np.zeros((12, 10), array.dtype), torch.zeros((4, 12), dtype=tensor.dtype)
    store.reader(model, [Shard("torch", into_numpy.T[::-2]), Shard("numpy", into_torch[1:].t())]).fetch()
    assert into_numpy.T[::-2].tobytes() == array.T[::2].tobytes()
    assert not any(into_numpy[:, ::2].tobytes())
    assert as_numpy(into_torch, name)[1:].T.tobytes() == array[::-1, 1::3].tobytes()
    got = store.get(model, "numpy")
    assert (got.dtype, got.tobytes()) == (array.dtype, array[::-1, 1::3].tobytes())


def test_scalars_and_empty_broadcast_and_unaligned_arrays(store, model):
    unaligned = np.frombuffer(bytes(range(33)), np.int64, offset=1)
    sources = {
        "scalar": np.array(7.5),
        "scalar of ctypes": np.frombuffer(ctypes.c_double(2.5)),
        "array of ctypes": np.ctypeslib.as_array((ctypes.c_float * 3)(1, 2, 3)),
        "torch scalar": torch.tensor(3),
        "empty": np.empty((0, 4), np.int8),
        "torch empty": torch.empty(3, 0),
        "broadcast": np.broadcast_to(np.arange(3), (5, 3)),
        "expanded": torch.arange(3).expand(5, 3),
        "unaligned": unaligned,
        "from torch": torch.arange(4).numpy()[1:],
    }
    store.writer(model, [Shard(name, source) for name, source in sources.items()]).publish().wait()
    for name, source in sources.items():
        np.testing.assert_array_equal(store.get(model, name), np.asarray(source), strict=True)


def test_a_parameter_is_filled_in_place_and_stays_resizable(store, model):
    source, parameter = torch.nn.Parameter(torch.randn(4, 4)), torch.nn.Parameter(torch.zeros(4, 4))
    store.writer(model, [Shard("w", source)]).publish().wait()
    store.reader(model, [Shard("w", parameter, shape=source.shape)]).fetch()
    assert torch.equal(parameter, source)
    assert parameter.untyped_storage().resizable()


def test_a_memory_mapped_file_is_a_destination(store, model, tmp_path):
    store.writer(model, [Shard("w", np.arange(100))]).publish().wait()
    mapped = np.memmap(tmp_path / "w", np.int64, "w+", shape=100, offset=24)
    store.reader(model, [Shard("w", mapped[50:], offset=[50])]).fetch()
    assert np.fromfile(tmp_path / "w", np.int64, offset=24).tolist() == [0] * 50 + list(range(50, 100))


def every_value(dtype):
    if dtype is not torch.float32:
        return torch.arange(-(1 << 15), 1 << 15).to(torch.int16).view(dtype)
    # Every upper half, with lower halves around the points where bf16 and f16 round.
    lower = torch.tensor([0, 1, 0x0FFF, 0x1000, 0x1001, 0x3000, 0x7FFF, 0x8000, 0x8001, 0xFFFF])
    return (torch.arange(-(1 << 15), 1 << 15)[:, None] * 65536 + lower).to(torch.int32).view(dtype).flatten()


@pytest.mark.parametrize(
    ("source", "target"), list(itertools.permutations([torch.float32, torch.bfloat16, torch.float16], 2))
)
def test_casts_equal_torchs_bit_for_bit(store, model, source, target):
    values = every_value(source)
    store.writer(model, [Shard("as is", values), Shard("cast", values, store_as=target)]).publish().wait()
    on_read, on_publish = torch.empty((2, len(values)), dtype=target)
    store.reader(model, [Shard("as is", on_read, cast=True), Shard("cast", on_publish)]).fetch()

    # torch's own NaNs differ between its kernels.
    expected = values.to(target)
    numbers = ~expected.isnan()
    for got in (on_read, on_publish):
        assert torch.equal(got.isnan(), ~numbers)
        assert torch.equal(got[numbers].view(torch.uint8), expected[numbers].view(torch.uint8))


@pytest.mark.parametrize("spelling", ["f16", "float16", np.float16, np.dtype("f2"), torch.float16])
def test_store_as_takes_any_spelling(store, model, spelling):
    store.writer(model, [Shard("w", np.ones(2, np.float32), store_as=spelling)]).publish().wait()
    assert store.info(model).tensors["w"].dtype == "f16"


@pytest.mark.parametrize("zeros", [np.zeros, torch.zeros])
def test_python_does_no_work_per_tensor_after_opening(store, model, zeros):
    def calls_made(tensors):
        writer = store.writer(model, [Shard(f"t{i}", zeros(2)) for i in range(tensors)])
        reader = store.reader(model, [Shard(f"t{i}", zeros(2)) for i in range(tensors)])
        events = []
        sys.setprofile(lambda frame, event, argument: events.append(event))
        try:
            reader.fetch(writer.publish().wait())
        finally:
            sys.setprofile(None)
        return len(events)

    assert calls_made(5000) < 2500


def test_get_allocates_its_result_once(store, model):
    store.writer(model, [Shard("w", np.ones((2, 1 << 20)))]).publish().wait()
    tracemalloc.start()
    try:
        row = store.get(model, "w", index=-1)
        assert tracemalloc.get_traced_memory()[1] < 1.2 * row.nbytes
    finally:
        tracemalloc.stop()


def test_a_publish_beside_a_thread_that_writes_commits_what_readers_can_patch(store, model):
    weights, out, is_over = np.zeros(1 << 20, np.float32), np.zeros(1 << 20, np.float32), threading.Event()

    def perturb(some=weights[::37]):
        while not is_over.is_set():
            np.add(some, 1, out=some)
            np.subtract(some, 1, out=some)

    thread = threading.Thread(target=perturb)
    thread.start()
    try:
        with store.writer(model, [Shard("w", weights)]) as writer:
            reader = store.reader(model, [Shard("w", out)])
            for _ in range(30):
                version = reader.fetch(writer.publish().wait())
                assert np.array_equal(out, store.get(model, "w", version))
    finally:
        is_over.set()
        thread.join()
