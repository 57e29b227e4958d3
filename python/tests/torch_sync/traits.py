"""Layers whose state dict is not simply their memory. Each maps WIDTH features to WIDTH."""

import torch
from torch import nn
from torch.nn.utils import parametrizations, parametrize
from torch.utils._pytree import tree_map_only

from reshard.torch import Publisher

WIDTH = 6


def publish(store, model: str, source, **options) -> int:
    with Publisher(store, model, source, **options) as publisher:
        return publisher.publish(step=0).wait()


def linear() -> nn.Linear:
    return nn.Linear(WIDTH, WIDTH)


class Halves(nn.Module):
    """Its hooks show one matrix as two copies."""

    def __init__(self) -> None:
        super().__init__()
        self.matrix = nn.Parameter(torch.randn(WIDTH, WIDTH))
        self.register_state_dict_post_hook(_split)
        self.register_load_state_dict_pre_hook(_join)

    def forward(self, x):
        return x @ self.matrix


def _split(_module, state, prefix, _metadata) -> None:
    halves = state.pop(prefix + "matrix").chunk(2, dim=1)
    state[prefix + "left"], state[prefix + "right"] = (half.clone() for half in halves)


def _join(_module, state, prefix, *_) -> None:
    state[prefix + "matrix"] = torch.cat([state.pop(prefix + "left"), state.pop(prefix + "right")], dim=1)


class Derived(nn.Linear):
    """It computes with a matrix that a hook works out after each load."""

    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)
        self.register_load_state_dict_post_hook(Derived.derive)
        self.derive()

    def derive(self, _keys=None) -> None:
        self.register_buffer("squashed", self.weight.detach().tanh(), persistent=False)

    def forward(self, x):
        return x @ self.squashed


class Halved(nn.Linear):
    """It halves the weight that it loads, in a replaced method."""

    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)

    def _load_from_state_dict(self, state, prefix, *rest) -> None:
        state[prefix + "weight"] = state[prefix + "weight"] / 2
        super()._load_from_state_dict(state, prefix, *rest)


class Extra(nn.Module):
    """It keeps the very tensor that it is given as extra state, and shows copies."""

    def __init__(self, length: int = 3) -> None:
        super().__init__()
        self.gains = torch.rand(length)

    def get_extra_state(self):
        return self.gains.clone()

    def set_extra_state(self, state) -> None:
        self.gains = state

    def forward(self, x):
        return x * self.gains.sum().to(x.dtype)


class Cached(nn.Linear):
    """It notices a new weight only by the version counter."""

    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)
        self.cache = {}

    def forward(self, x):
        return x @ self.cache.setdefault(self.weight._version, self.weight.detach().clone())


class Boxed(torch.Tensor):
    """A wrapper subclass around a tensor with the same values."""

    @staticmethod
    def __new__(cls, inner):
        return torch.Tensor._make_wrapper_subclass(cls, inner.shape, dtype=inner.dtype, device=inner.device)

    def __init__(self, inner) -> None:
        self.inner = inner

    @classmethod
    def __torch_dispatch__(cls, function, _types, args=(), kwargs=None):
        args, kwargs = tree_map_only(Boxed, lambda it: it.inner, (args, kwargs or {}))
        result = function(*args, **kwargs)
        return Boxed(result) if function is torch.ops.aten.detach.default else result


class Scaled(nn.Module):
    """It multiplies by a buffer, which `make` builds from random values."""

    def __init__(self, make) -> None:
        super().__init__()
        self.register_buffer("factor", make(torch.randn(WIDTH, 2)))

    def forward(self, x):
        factor = torch.empty(WIDTH, dtype=self.factor.dtype).copy_(self.factor)
        return x * (factor.real + factor.imag if factor.is_complex() else factor).to(x.dtype)


class Tied(nn.Sequential):
    def __init__(self) -> None:
        super().__init__(linear(), nn.Tanh(), linear())
        self[2].weight = self[0].weight


class Holder(nn.Module):
    """Its child has the name that DDP gives to its own."""

    def __init__(self) -> None:
        super().__init__()
        self.module = linear()

    def forward(self, x):
        return self.module(x)


def _batch_norm() -> nn.Module:
    layer = nn.BatchNorm1d(WIDTH)
    layer(torch.randn(4, WIDTH))
    return layer


def _twice() -> nn.Module:
    return nn.Sequential(*[linear()] * 2)


#: These are filled in place, and can be sharded.
PLAIN = {
    "linear": linear,
    "tied": Tied,
    "one module twice": _twice,
    "child named module": Holder,
    "batch norm": _batch_norm,
    "parametrised": lambda: parametrize.register_parametrization(linear(), "weight", nn.Tanh()),
    "integer buffer": lambda: Scaled(lambda it: (it[:, 0] * 9).to(torch.int8)),
    "float8 buffer": lambda: Scaled(lambda it: it[:, 0].to(torch.float8_e4m3fn)),
    "strided buffer": lambda: Scaled(lambda it: it[:, 1]),
    "complex buffer": lambda: Scaled(torch.view_as_complex),
}
#: These have hooks or methods of their own, and can be sharded.
HOOKED = {
    "halved on loading": Halved,
    "extra state": Extra,
    "negated view": lambda: Scaled(lambda it: torch.view_as_complex(it).conj().imag),
    "conjugated view": lambda: Scaled(lambda it: torch.view_as_complex(it).conj()),
    "wrapper subclass": lambda: Scaled(lambda it: Boxed(it[:, 0].clone())),
}
#: These compute with more than their parameters, or need them whole.
UNSHARDED = {
    "copies in the state dict": Halves,
    "derived after loading": Derived,
    "cache": Cached,
    "weight norm": lambda: parametrizations.weight_norm(linear()),
    "spectral norm": lambda: nn.utils.spectral_norm(linear()),
}
LAYERS = PLAIN | HOOKED | UNSHARDED
