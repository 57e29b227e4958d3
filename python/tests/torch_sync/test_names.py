"""Keys, through wrappers."""

import peft
import pytest
import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from reshard.torch import KeyMismatch, Subscriber

from . import traits
from .ranks import same_bits
from .traits import publish

X = torch.ones(1, traits.WIDTH)


def plain() -> nn.Module:
    return nn.Sequential(traits.linear(), traits.Holder())


def inside(wrap):
    def wrapped(module: nn.Sequential) -> nn.Module:
        return nn.Sequential(*map(wrap, module))

    return wrapped


WRAPS = {
    "plain": lambda module: module,
    "compiled": torch.compile,
    "parallel": nn.DataParallel,
    "compiled and parallel": lambda module: torch.compile(nn.DataParallel(module)),
    "compiled layers": inside(torch.compile),
    "parallel layers": inside(nn.DataParallel),
    "checkpointed layers": inside(lambda layer: checkpoint_wrapper(torch.compile(layer))),
}


@pytest.mark.parametrize("wrap", WRAPS)
def test_a_module_is_stored_under_its_own_names(store, model, wrap):
    publish(store, model, WRAPS[wrap](plain()))
    assert set(store.info(model).tensors) == set(plain().state_dict())


@pytest.mark.parametrize("wrap", WRAPS)
def test_a_version_with_wrapped_names_is_read_by_the_same_wrapper(store, model, wrap):
    trainer = plain()
    publish(store, model, dict(WRAPS[wrap](trainer).state_dict()))
    for view in (lambda it: it, lambda it: dict(it.state_dict())):
        worker = plain()
        Subscriber(store, model, view(WRAPS[wrap](worker))).fetch()
        assert same_bits(worker(X), trainer(X))


@pytest.mark.parametrize("as_dict", [False, True])
@pytest.mark.parametrize("training", WRAPS)
def test_any_wrapper_reads_any_other(store, model, training, as_dict):
    trainer = nn.Sequential(traits.linear(), traits.linear())
    wrapped = WRAPS[training](trainer)
    publish(store, model, dict(wrapped.state_dict()) if as_dict else wrapped)
    # A dict reads only the names that it has, with or without its own wrappers' prefixes.
    dicts = () if as_dict else (lambda it: dict(it.state_dict()),)
    for serving in WRAPS.values():
        for view in (lambda it: it, lambda it: it.state_dict, *dicts):
            worker = nn.Sequential(traits.linear(), traits.linear())
            Subscriber(store, model, view(serving(worker))).fetch()
            assert same_bits(worker(X), trainer(X))


def test_a_child_named_module_is_no_wrapper(store, model):
    publish(store, model, traits.linear())
    with pytest.raises(KeyMismatch):
        Subscriber(store, model, traits.Holder()).fetch()


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("target", [{"bias": torch.zeros(2)}, {}])
def test_a_fetch_that_matches_nothing_is_refused(store, model, strict, target):
    publish(store, model, {"_orig_mod.bias": torch.ones(2)})
    subscriber = Subscriber(store, model, target, strict=strict)
    with pytest.raises(KeyMismatch, match=r"nothing would be loaded(?s:.*)_orig_mod.bias") as caught:
        subscriber.fetch()
    assert subscriber.version is None and "strict" not in str(caught.value)


def test_peft_models_sync_with_each_other_and_say_what_a_plain_one_needs(store, model):
    config = peft.LoraConfig(target_modules=["0"], r=2, init_lora_weights=False)
    trainer, worker = (peft.get_peft_model(plain(), config) for _ in range(2))
    Subscriber(store, model, worker).fetch(publish(store, model, trainer))
    assert same_bits(worker(X), trainer(X))
    for strict in (False, True):
        with pytest.raises(KeyMismatch, match="merge_and_unload") as caught:
            Subscriber(store, model, plain(), strict=strict).fetch()
        assert "strict" not in str(caught.value)
