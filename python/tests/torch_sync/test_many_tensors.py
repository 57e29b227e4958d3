"""A call asks torch nothing about tensors that haven't changed, and still sees every change."""

import sys

import numpy as np
import pytest
import torch

import reshard
from reshard import InvalidArgument, _native
from reshard.torch import Part, Subscriber

from .ranks import NoisePublisher, noise, same_bits


def python_calls(work) -> int:
    events = []
    sys.setprofile(lambda *_: events.append(None))
    try:
        work()
    finally:
        sys.setprofile(None)
    return len(events)


def test_python_makes_no_call_for_each_tensor(store, model):
    count = 5000
    source, target = (
        {f"w{at}": noise((4, 4), torch.bfloat16, seed + at) for at in range(count)} for seed in (0, 9)
    )
    with NoisePublisher(store, model, source) as publisher, Subscriber(store, model, target) as subscriber:
        subscriber.fetch(publisher.publish().wait())
        source["w7"].zero_()
        assert python_calls(publisher.publish) < count / 2
        with subscriber.stage(after=1) as staged:
            assert python_calls(staged.apply) < count / 2
    assert all(same_bits(target[name], it) for name, it in source.items())


def set_data(tensor: torch.Tensor, data: torch.Tensor) -> None:
    tensor.data = data


#: Each changes a tensor and leaves it the same Python object.
CHANGES = {
    "memory": lambda it: set_data(it, it.clone()),
    "strides": lambda it: it.t_(),
    "shape": lambda it: it.as_strided_((3, 4), (4, 1)),
    "offset": lambda it: it.as_strided_((4, 4), (4, 1), 1),
    "dtype": lambda it: set_data(it, it.view(torch.int32)),
    "sign": lambda it: torch._C._set_neg(it, True),
    "freed": lambda it: it.untyped_storage().resize_(0),
    "moved": lambda it: it.share_memory_(),
    "cloned lazily": lambda it: it._lazy_clone(),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_mark_shows_each_change(change):
    tensor = torch.zeros(20)[:16].view(4, 4).detach()
    marks = _native.Marks([tensor])
    assert marks.fit([tensor]) and marks.fit([tensor.view(4, 4)]) and not marks.fit([])
    _result = CHANGES[change](tensor)
    assert not marks.fit([tensor])


def test_names_and_places_count_although_the_tensors_are_the_same(store, model):
    whole, first, second = torch.arange(8.0), torch.zeros(4), torch.zeros(4)
    target = {"a": Part(first, (0,), (8,)), "b": Part(second, (0,), (8,))}
    with NoisePublisher(store, model, {"a": whole, "b": -whole}) as publisher:
        publisher.publish()
    with Subscriber(store, model, lambda: target) as subscriber:
        subscriber.fetch()
        target = {"b": target["a"], "a": target["b"]}
        subscriber.fetch()
        assert first.tolist() == [0, -1, -2, -3]
        target["b"] = Part(first, (4,), (8,))
        subscriber.fetch()
        assert first.tolist() == [-4, -5, -6, -7]


@pytest.mark.parametrize("change", ["memory", "strides", "freed", "moved"])
def test_a_tensor_that_changes_between_the_look_and_the_write_is_refused(store, model, monkeypatch, change):
    target = {"w": torch.zeros(4, 4)}
    with NoisePublisher(store, model, {"w": torch.ones(4, 4)}) as publisher:
        publisher.publish()
    with Subscriber(store, model, target) as subscriber:
        monkeypatch.setattr(subscriber._target, "preload", lambda *_: CHANGES[change](target["w"]))
        with pytest.raises(InvalidArgument, match=r"during this call|freed"):
            subscriber.fetch()


def test_each_view_of_one_foreign_storage_is_checked(store, model):
    flat = torch.from_numpy(np.zeros(32, np.float32))
    views = [it.view(4, 4) for it in flat.chunk(2)]
    with store.writer(model, [reshard.Shard(f"w{at}", it) for at, it in enumerate(views)]) as writer:
        writer.publish().wait()
        views[1].t_()
        with pytest.raises(InvalidArgument, match=r"w1.*strides"):
            writer.publish()
