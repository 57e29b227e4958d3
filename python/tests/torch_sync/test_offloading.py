"""Engines that free their weights while they sleep."""

import weakref

import pytest
import torch

import reshard
from reshard.torch import Publisher, Subscriber

from .ranks import same_bits
from .test_patching import WIDTH, Loaded, Net, step

#: A step changes a hundredth of two matrices of two-byte elements.
DELTA_BYTES = 4 * WIDTH * WIDTH // 10


def swap_data(module: torch.nn.Module):
    """Offloads the parameters, and returns a function that brings them back with their values."""
    kept = [it.detach().clone() for it in module.parameters()]
    storages = [weakref.ref(it.untyped_storage()) for it in module.parameters()]
    for parameter in module.parameters():
        parameter.data = torch.empty(0, dtype=parameter.dtype)
    assert not any(storage() is not None for storage in storages), "the memory wasn't freed"

    def wake() -> None:
        for parameter in module.parameters():
            parameter.data = kept.pop(0)

    return wake


def free_storage(module: torch.nn.Module):
    """Like `swap_data`, but the values are lost."""
    for parameter in module.parameters():
        parameter.untyped_storage().resize_(0)

    def wake() -> None:
        for parameter in module.parameters():
            parameter.untyped_storage().resize_(parameter.nbytes)
            parameter.data.zero_()

    return wake


@pytest.fixture
def trainer(store, model):
    """Gives the module, and a function that takes a step and publishes it."""
    module = Net()
    with Publisher(store, model, module) as publisher:

        def publish() -> int:
            step(module.parameters(), store.latest(model) or 0)
            return publisher.publish().wait()

        publish()
        yield module, publish


def assert_got_a_delta(subscriber: Subscriber, worker, trained, version: int) -> None:
    read = subscriber.last_read
    assert (read.version, read.reason) == (version, None) and 0 < read.received_bytes < DELTA_BYTES
    assert all(map(same_bits, worker.parameters(), trained.parameters()))


@pytest.mark.parametrize("kind", [Net, Loaded])
@pytest.mark.parametrize("sleep", [swap_data, free_storage])
def test_with_a_mirror_an_engine_stages_asleep_and_gets_only_deltas(store, model, trainer, sleep, kind):
    (trained, publish), worker = trainer, kind()
    subscriber = Subscriber(store, model, worker, mirror=True)
    assert subscriber.last_read is None
    for round_ in range(3):
        wake, version = sleep(worker), publish()
        with subscriber.stage() as staged:
            with pytest.raises(reshard.InvalidArgument, match="as offloading does"):
                staged.apply()
            wake()
            assert staged.apply() == version
        if round_:
            assert_got_a_delta(subscriber, worker, trained, version)


def test_swapped_data_gets_a_clear_error_and_then_a_delta(store, model, trainer):
    (trained, publish), worker = trainer, Net()
    subscriber = Subscriber(store, model, worker)
    subscriber.fetch()
    wake, version = swap_data(worker), publish()
    for call in (subscriber.fetch, subscriber.stage):
        with pytest.raises(reshard.InvalidArgument, match=r"'first.weight'.*as offloading does") as raised:
            call()
    assert "mirror=True" in str(raised.value)
    wake()
    assert_got_a_delta(subscriber, worker, trained, subscriber.fetch(version))


def test_a_new_tensor_at_a_freed_ones_address_is_used(store, model):
    memory, worker = bytearray(16), torch.nn.Module()
    worker.register_buffer("w", torch.frombuffer(memory, dtype=torch.float32))
    with Publisher(store, model, worker) as publisher, Subscriber(store, model, worker) as subscriber:
        for value in (1, 2):
            old, worker.w = worker.w.untyped_storage(), torch.frombuffer(memory, dtype=torch.float32)
            # A borrowed storage can't be resized, but it can be given an empty one's memory.
            old._swap_data_ptr_(torch.UntypedStorage(0))
            worker.w.fill_(value)
            version = publisher.publish().wait()
            worker.w.zero_()
            assert subscriber.fetch() == version and worker.w.eq(value).all()


def test_a_publisher_keeps_no_offloaded_tensor_alive(store, model):
    trained, worker = Net(), Net()
    publisher, subscriber = Publisher(store, model, trained), Subscriber(store, model, worker)
    for seed in range(4):
        if seed != 2:
            swap_data(trained)()
        step(trained.parameters(), seed)
        subscriber.fetch(publisher.publish().wait())
        assert all(map(same_bits, worker.parameters(), trained.parameters()))
    swap_data(trained)
    with pytest.raises(reshard.InvalidArgument, match="as offloading does"):
        publisher.publish()
