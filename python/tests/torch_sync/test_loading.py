"""Targets whose state dict is not their memory, and calls that are interrupted."""

import asyncio
import copy
import signal
import threading
import weakref

import pytest
import torch
from torch import nn

import reshard
from reshard.torch import KeyMismatch, Publisher, Subscriber

from . import traits
from .ranks import same_bits
from .traits import linear, publish

X = torch.linspace(-1, 1, 2 * traits.WIDTH).view(2, -1)


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize("kind", traits.LAYERS)
def test_each_kind_of_layer_computes_what_it_would_after_load_state_dict(store, model, kind):
    trainer, worker, control = (traits.LAYERS[kind]().eval() for _ in range(3))
    assert not same_bits(worker(X), trainer(X))
    control.load_state_dict(trainer.state_dict())
    Subscriber(store, model, worker).fetch(publish(store, model, trainer))
    assert same_bits(worker(X), control(X))


@pytest.mark.parametrize("kind", traits.PLAIN)
def test_plain_layers_are_filled_in_place(store, model, kind):
    worker = traits.PLAIN[kind]()
    subscriber = Subscriber(store, model, worker)
    own = {it.data_ptr() for it in worker.state_dict().values()}
    # Between calls the core has none of them.
    subscriber._target.look()
    views = subscriber._target._open[1].shards
    assert {views.lent[at].data_ptr() for at in views.positions.values()} == own


def test_a_hook_that_comes_later_is_noticed(store, model):
    worker, loads = linear(), []
    subscriber = Subscriber(store, model, worker)
    subscriber.fetch(publish(store, model, linear()))
    worker.register_load_state_dict_post_hook(lambda *_: loads.append(1))
    subscriber.fetch()
    assert loads == [1]


def test_a_replaced_load_state_dict_runs(store, model):
    class Strict(nn.Linear):
        def state_dict(self):
            return {"w": self.weight.detach().clone()}

        def load_state_dict(self, state):
            self.weight.data = state["w"]

    trainer, worker = Strict(2, 2), Strict(2, 2)
    Subscriber(store, model, worker).fetch(publish(store, model, trainer))
    assert same_bits(worker.weight, trainer.weight)


def test_a_tensor_that_the_module_kept_is_not_written_again(store, model):
    first, worker = traits.Extra(5), traits.Extra(2)
    subscriber = Subscriber(store, model, worker)
    subscriber.fetch(publish(store, model, first))
    kept, second = worker.gains, traits.Extra(5)
    with subscriber.stage(publish(store, model, second)) as staged:
        assert same_bits(worker.gains, first.gains)
        staged.apply()
    assert same_bits(kept, first.gains) and same_bits(worker.gains, second.gains)


def test_a_lazy_module_takes_the_versions_shapes(store, model):
    worker = nn.LazyLinear(traits.WIDTH)
    subscriber = Subscriber(store, model, worker)
    for trainer in (linear(), linear()):
        subscriber.fetch(publish(store, model, trainer))
        assert same_bits(worker(X), trainer(X))


def test_load_hooks_get_keys_that_the_state_dict_does_not_show(store, model):
    def rename(_module, state, prefix, *_):
        state[prefix + "weight"] = state.pop(prefix + "kernel").T

    worker, kernel = nn.Sequential(nn.Linear(2, 3, bias=False)), torch.rand(2, 3)
    worker[0].register_load_state_dict_pre_hook(rename)
    publish(store, model, {"0.kernel": kernel})
    with pytest.raises(KeyMismatch):
        Subscriber(store, model, worker).fetch()
    Subscriber(store, model, torch.compile(worker), strict=False).fetch()
    assert same_bits(worker[0].weight, kernel.T)


def test_a_load_that_takes_nothing_is_refused(store, model):
    worker = linear()
    worker.register_load_state_dict_pre_hook(lambda *_: None)
    publish(store, model, {"kernel": torch.ones(2)})
    with pytest.raises(reshard.Error, match=r"took none.*'kernel'"):
        Subscriber(store, model, worker, strict=False).fetch()


def test_after_a_load_that_fails_halfway_no_version_is_claimed(store, model):
    worker = linear()
    subscriber = Subscriber(store, model, worker)
    subscriber.fetch(publish(store, model, linear()))
    with worker.register_load_state_dict_post_hook(lambda *_: 1 / 0):
        with pytest.raises(reshard.Error, match=r"fetch again.*ZeroDivisionError"):
            subscriber.fetch(publish(store, model, linear()))
        assert subscriber.version is None
    assert subscriber.fetch() == subscriber.version == 2


def in_a_cycle(state: dict) -> dict:
    cycle = [state]
    cycle.append(cycle)
    return state


@pytest.mark.parametrize(
    "target",
    [
        lambda worker: {name: it.clone() for name, it in worker.state_dict().items()},
        lambda worker: {"weight": worker.weight, "bias": worker.bias.double().float()},
        lambda worker: in_a_cycle({name: it.clone() for name, it in worker.state_dict().items()}),
        lambda worker: {name: traits.Boxed(it.clone()) for name, it in worker.state_dict().items()},
        copy.deepcopy,
    ],
)
def test_a_target_function_that_returns_copies_is_refused(store, model, target):
    worker, functions = linear(), [lambda it: dict(it.state_dict())]
    subscriber = Subscriber(store, model, lambda: functions[-1](worker))
    subscriber.fetch(publish(store, model, linear()))
    functions.append(target)
    for call in (subscriber.fetch, lambda: Subscriber(store, model, lambda: target(worker))):
        with pytest.raises(reshard.InvalidArgument, match=r"'(weight|bias)'.*copy.*pass the module"):
            call()


def test_copies_in_a_dict_are_filled_for_the_caller_to_load(store, model):
    trainer, worker = traits.Halves(), traits.Halves()
    publish(store, model, trainer)
    state = dict(worker.state_dict())
    Subscriber(store, model, state).fetch()
    worker.load_state_dict(state)
    assert same_bits(worker(X), trainer(X))


@pytest.mark.parametrize("keep_vars", [False, True])
@pytest.mark.parametrize("kind", [*traits.PLAIN, "cache"])
def test_a_dict_of_the_modules_own_tensors_need_not_be_kept(store, model, kind, keep_vars):
    trainer, worker = (traits.LAYERS[kind]().eval() for _ in range(2))
    subscriber = Subscriber(store, model, dict(worker.state_dict(keep_vars=keep_vars)))
    worker(X)
    subscriber.fetch(publish(store, model, trainer))
    assert same_bits(worker(X), trainer(X))


def test_a_target_function_may_keep_the_new_tensors_that_it_makes(store, model):
    latest = {}

    def target():
        latest["w"] = torch.zeros(3)
        return dict(latest)

    Subscriber(store, model, target).fetch(publish(store, model, {"w": torch.ones(3)}))
    assert latest["w"].all()


def test_copies_that_a_source_made_are_let_go(store, model):
    weight, made, copying = torch.zeros(4), [], [True]

    def source():
        state = {"own": weight, "w": weight.clone() if copying[0] else weight[:]}
        made.extend([weakref.ref(state["w"].untyped_storage())] * copying[0])
        return state

    with Publisher(store, model, source) as publisher:
        for step, copying[0] in enumerate([True, True, False, False, False, True, False]):
            assert made and not any(storage() is not None for storage in made)
            weight.fill_(step)
            version = publisher.publish(step=step).wait()
            assert store.info(model).step == step and (store.get(model, "w", version) == step).all()


def test_the_copies_of_a_load_are_let_go(store, model):
    worker, given = linear(), []
    worker.register_load_state_dict_pre_hook(
        lambda _, state, *__: given.extend(weakref.ref(it.untyped_storage()) for it in state.values())
    )
    subscriber = Subscriber(store, model, worker)
    subscriber.fetch(publish(store, model, linear()))
    assert [storage() for storage in given] == [None, None]


def interrupted_worker(interrupt) -> nn.Module:
    """It calls `interrupt` between the loads of its two layers."""
    worker = nn.Sequential(linear(), linear())
    worker[0].register_load_state_dict_post_hook(lambda *_: interrupt() and None)
    return worker


@pytest.mark.parametrize("presses", [1, 2])
def test_ctrl_c_lets_a_load_finish_unless_it_is_repeated(store, model, presses):
    trainer = nn.Sequential(linear(), linear())
    worker = interrupted_worker(lambda: [signal.raise_signal(signal.SIGINT) for _ in range(presses)])
    subscriber = Subscriber(store, model, worker)
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        subscriber.fetch(publish(store, model, trainer))
    assert signal.signal(signal.SIGINT, before) is signal.default_int_handler
    assert (subscriber.version, same_bits(worker(X), trainer(X))) == [(1, True), (None, False)][presses - 1]


def test_a_cancelled_fetch_changes_nothing_or_finishes(store, model):
    loading, cancelled = threading.Event(), threading.Event()
    trainer = nn.Sequential(linear(), linear())
    worker = interrupted_worker(lambda: (loading.set(), cancelled.wait()))
    subscriber, before = Subscriber(store, model, worker), worker(X)

    async def cancel(once: threading.Event | None) -> None:
        task = asyncio.create_task(reshard.to_thread(subscriber.fetch, after=0))
        await asyncio.to_thread(once.wait if once else lambda: None)
        task.cancel()
        await asyncio.sleep(0)
        cancelled.set() if once else None
        await asyncio.wait([task])

    asyncio.run(cancel(None))
    assert subscriber.version is None and same_bits(worker(X), before)
    publish(store, model, trainer)
    asyncio.run(cancel(loading))
    assert subscriber.version == 1 and same_bits(worker(X), trainer(X))


def test_a_subscriber_follows_a_pin_backwards(store, model):
    worker, *trainers = (nn.Linear(traits.WIDTH, 2) for _ in range(3))
    versions = [publish(store, model, it) for it in trainers]
    subscriber, version = Subscriber(store, model, worker), 0
    for pinned in reversed(versions):
        store.pin(model, pinned, "prod", move=True)
        version = subscriber.fetch("prod", changed_from=version)
        assert version == pinned and same_bits(worker(X), trainers[versions.index(pinned)](X))
