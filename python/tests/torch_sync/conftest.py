import contextlib
import ctypes
from collections.abc import Iterator
from types import SimpleNamespace

import pytest
import torch

from . import simulated_device
from .ranks import Ranks


@pytest.fixture(scope="package", autouse=True)
def one_thread() -> None:
    """On a busy machine torch's threads spin for each other, and small copies take seconds."""
    torch.set_num_threads(1)


@pytest.fixture(scope="module")
def ranks(cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ranks]:
    """Ranks remember the saves and loads that they missed, and files run in any order. Each gets new ones."""
    ranks = Ranks(cluster.url, tmp_path_factory.mktemp("ranks"))
    yield ranks
    ranks.stop()


@pytest.fixture(params=["simulated", pytest.param("cuda", marks=pytest.mark.gpu)])
def to_device(request, monkeypatch):
    if request.param == "cuda":
        return torch.Tensor.cuda
    simulated_device.install(monkeypatch)
    return simulated_device.to_device


@pytest.fixture
def engine(to_device):
    """A weight, and a block in which it has its address and no memory, as when vLLM sleeps."""
    if not (weight := to_device(torch.zeros(1 << 19))).is_cuda:
        sleep, wake = (
            lambda: simulated_device.unmapped.add(weight.data_ptr()),
            simulated_device.unmapped.clear,
        )
    else:
        cuda, size, zero = ctypes.CDLL("libcuda.so.1"), ctypes.c_uint64(weight.nbytes), ctypes.c_uint64()
        address, handle = ctypes.c_uint64(), ctypes.c_uint64()
        assert not cuda.cuMemAddressReserve(ctypes.byref(address), size, zero, zero, zero)
        assert not cuda.cuMemCreate(ctypes.byref(handle), size, (ctypes.c_int * 8)(1, 0, 1, 0), zero)

        def wake() -> None:
            assert not cuda.cuMemMap(address, size, zero, handle, zero)
            assert not cuda.cuMemSetAccess(address, size, (ctypes.c_int * 3)(1, 0, 3), ctypes.c_uint64(1))

        def sleep() -> None:
            torch.cuda.synchronize()
            assert not cuda.cuMemUnmap(address, size)

        wake()
        interface = {"shape": (1 << 19,), "typestr": "<f4", "data": (address.value, False), "version": 2}
        weight = torch.as_tensor(SimpleNamespace(__cuda_array_interface__=interface), device="cuda").zero_()

    @contextlib.contextmanager
    def asleep():
        sleep()
        try:
            yield
        finally:
            wake()

    return weight, asleep
