"""Tensors whose memory is freed, moved or read-only."""

import os
import subprocess
import sys
import time
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

import reshard
from reshard import Shard

PATIENCE = 120
VIEWS = {
    "numpy": lambda tensor: tensor.numpy()[1:],
    "frombuffer": lambda tensor: np.frombuffer(memoryview(tensor.numpy()), np.float32),
    "as_strided": lambda tensor: np.lib.stride_tricks.as_strided(tensor.numpy()),
    "dlpack": lambda tensor: np.from_dlpack(tensor[1:])[1:],
    "dlpack of numpy": lambda tensor: np.from_dlpack(tensor.numpy()),
    "torch's dlpack": lambda tensor: torch.from_dlpack(tensor[1:])[1:],
    "torch's older dlpack": lambda tensor: torch.from_dlpack(tensor.__dlpack__()).numpy(),
}


@pytest.mark.parametrize("view", VIEWS)
def test_a_numpy_view_of_a_tensor_that_has_moved_is_refused(store, model, view):
    tensor = torch.ones(64)
    shards = [Shard("w", VIEWS[view](tensor))]
    writer, reader = store.writer(model, shards), store.reader(model, shards)
    reader.fetch(writer.publish().wait(PATIENCE))
    tensor.share_memory_()
    for call in (reader.fetch, writer.publish):
        with pytest.raises(reshard.InvalidArgument, match="freed or resized"):
            call()
    assert store.versions(model) == [1]


def test_a_view_of_a_detached_tensor_outlasts_new_data_for_the_original(store, model):
    tensor = torch.ones(64)
    of_original, of_detached = np.from_dlpack(tensor), np.from_dlpack(tensor.detach())
    tensor.data = torch.zeros(64)
    # Nothing leads from the first view to whatever keeps its memory.
    with pytest.raises(reshard.InvalidArgument, match="freed or resized"):
        store.writer(model, [Shard("w", of_original)])
    store.writer(model, [Shard("w", of_detached)]).publish().wait(PATIENCE)
    assert store.get(model, "w").tolist() == [1] * 64


def test_an_imported_tensor_is_taken_for_as_long_as_its_memory_lives(store, model):
    array, tensors = np.ones(64, np.float32), [torch.ones(64) for _ in range(2)]
    over_the_array, kept = torch.from_numpy(array), tensors[0].detach()
    views = [torch.from_dlpack(it) for it in (*tensors, over_the_array, array, torch.ones(64))]
    tensors[0].data = torch.zeros(64)
    writer = store.writer(model, [Shard(str(index), it) for index, it in enumerate(views)])
    tensors[1].data = torch.zeros(64)
    over_the_array.share_memory_()
    writer.publish().wait(PATIENCE)
    assert all(store.get(model, str(it)).tolist() == kept.tolist() for it in range(len(views)))


def test_a_view_through_the_older_dlpack_is_checked_too(store, model):
    tensor = torch.ones(64)
    older = types.SimpleNamespace(__dlpack__=lambda: tensor.__dlpack__())
    writer = store.writer(model, [Shard("w", np.from_dlpack(older))])
    writer.publish().wait(PATIENCE)
    tensor.untyped_storage().resize_(0)
    with pytest.raises(reshard.InvalidArgument, match="freed or resized"):
        writer.publish()


@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
@pytest.mark.parametrize("wrap", [torch.from_numpy, lambda array: torch.from_numpy(array).numpy()])
def test_a_tensor_over_a_read_only_mapping_is_no_destination(store, model, tmp_path, wrap):
    np.save(tmp_path / "w.npy", np.ones(64))
    shards = [Shard("w", wrap(np.load(tmp_path / "w.npy", mmap_mode="r")))]
    store.writer(model, shards).publish().wait(PATIENCE)
    with pytest.raises(reshard.InvalidArgument, match="read-only"):
        store.reader(model, shards)


def wait_until_lent(tensor, call):
    while tensor.untyped_storage().resizable():
        assert not call.done()
        time.sleep(0.01)


def test_memory_outlasts_a_thread_that_frees_or_moves_it_during_a_read(own_cluster, model):
    kept, moved = torch.zeros(1024), torch.zeros(1024)
    with reshard.connect(own_cluster.url, node=False) as store, ThreadPoolExecutor(2) as pool:
        store.writer(model, [Shard("w", torch.ones(1024))]).publish().wait(PATIENCE)
        held = store.hold(model)
        with own_cluster.paused():
            reads = [pool.submit(held.read, [Shard("w", it)], timeout=PATIENCE) for it in (kept, moved)]
            for tensor, read in zip((kept, moved), reads, strict=True):
                wait_until_lent(tensor, read)
            for free in (lambda: kept.untyped_storage().resize_(0), lambda: kept.detach().resize_(1 << 20)):
                with pytest.raises(RuntimeError, match="not resizable"):
                    free()
            # A call that overlaps the read, and ends first, doesn't end its protection.
            with pytest.raises(reshard.Timeout):
                held.read([Shard("w", kept[:8], (0,))], timeout=0)
            assert not kept.untyped_storage().resizable()
            moved.share_memory_()
        reads[0].result()
        with pytest.raises(reshard.InvalidArgument, match="replaced its storage"):
            reads[1].result()
    assert kept.eq(1).all() and moved.is_shared()
    kept.untyped_storage().resize_(0)


def test_the_same_holds_with_a_torch_that_cannot_swap_storages(tmp_path):
    """A process looks for the method once, so this takes a new one."""
    test = f"{__file__}::{test_memory_outlasts_a_thread_that_frees_or_moves_it_during_a_read.__name__}"
    program = (
        "import sys, pytest, torch\n"
        "torch.UntypedStorage._swap_data_ptr_ = property(lambda it: it.no_such_method)\n"
        "sys.exit(pytest.main(sys.argv[1:]))"
    )
    environment = {name: it for name, it in os.environ.items() if not name.startswith("PYTEST_")}
    subprocess.run(
        [sys.executable, "-c", program, test, f"--basetemp={tmp_path}"], check=True, env=environment
    )


def test_a_storage_cannot_be_freed_while_a_publish_copies_it(store, model):
    tensor = torch.zeros(4 << 20)
    writer, storage = store.writer(model, [Shard("w", tensor)]), tensor.untyped_storage()
    with ThreadPoolExecutor(1) as pool:
        was_lent = False
        while not was_lent:
            publish = pool.submit(lambda: writer.publish().wait(PATIENCE))
            while not (was_lent or publish.done()):
                was_lent = not storage.resizable()
            assert publish.result() < 50
    storage.resize_(0)


def test_a_shared_tensor_stays_shared_during_a_call(own_cluster, model):
    shared, private = torch.zeros(8).share_memory_(), torch.zeros(8)
    with reshard.connect(own_cluster.url, node=False) as store, ThreadPoolExecutor(1) as pool:
        store.writer(model, [Shard("w", torch.ones(16))]).publish().wait(PATIENCE)
        held, shards = store.hold(model), [Shard("w", shared, (0,)), Shard("w", private, (8,))]
        with own_cluster.paused():
            read = pool.submit(held.read, shards, timeout=PATIENCE)
            wait_until_lent(private, read)
            # Otherwise a queue of torch.multiprocessing would move it, away from the processes that have it.
            assert shared.is_shared()
        read.result()
    assert shared.eq(1).all()


def test_a_shared_storage_cannot_be_freed_during_a_call(own_cluster, model):
    shared, private = torch.zeros(8).share_memory_(), torch.zeros(8)
    with reshard.connect(own_cluster.url, node=False) as store, ThreadPoolExecutor(1) as pool:
        store.writer(model, [Shard("w", torch.ones(16))]).publish().wait(PATIENCE)
        held, shards = store.hold(model), [Shard("w", shared, (0,)), Shard("w", private, (8,))]
        with own_cluster.paused():
            read = pool.submit(held.read, shards, timeout=PATIENCE)
            wait_until_lent(private, read)
            with pytest.raises(RuntimeError, match="not resizable"):
                shared.untyped_storage().resize_(0)
        read.result()
    assert shared.eq(1).all()
    shared.untyped_storage().resize_(0)


def test_shared_memory_outlasts_a_move_to_another_kind_of_sharing(own_cluster, model, monkeypatch):
    shared = torch.zeros(1024).share_memory_()
    monkeypatch.setattr(torch.multiprocessing, "_sharing_strategy", "file_system")
    with reshard.connect(own_cluster.url, node=False) as store, ThreadPoolExecutor(1) as pool:
        store.writer(model, [Shard("w", torch.ones(1024))]).publish().wait(PATIENCE)
        held = store.hold(model)
        with own_cluster.paused():
            read = pool.submit(held.read, [Shard("w", shared)], timeout=PATIENCE)
            wait_until_lent(shared, read)
            shared.share_memory_()
        with pytest.raises(reshard.InvalidArgument, match="replaced its storage"):
            read.result()
