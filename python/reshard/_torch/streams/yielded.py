"""Sources that yield their tensors one at a time, and may free or reuse each once the next is asked for."""

from __future__ import annotations

import hashlib
import heapq
import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import torch

from reshard import InvalidArgument
from reshard._torch.device.devices import make_ready
from reshard._torch.device.mirrors import Mirrors
from reshard._torch.tensors.binding import room_like
from reshard._torch.tensors.boxes import Cut, views
from reshard._torch.tensors.state import Part, Scan
from reshard._torch.tensors.values import values_of

#: How many of the ranks that yield the same whole tensor publish it. With two, the store still compares them,
#: and so refuses shards that were passed off as whole.
PUBLISHERS_OF_A_WHOLE = 2


class OfAModel(ABC):
    """A source that yields a model's checkpoint, and can say of it what the model's own scan would."""

    @abstractmethod
    def __call__(self) -> Iterable[tuple[str, torch.Tensor]]: ...

    @abstractmethod
    def scan(self, copies: Mapping[str, Any]) -> Scan:
        """Look at copies of any of the tensors that the last call has yielded."""


class Form(NamedTuple):
    """What one yielded tensor is, without its values."""

    name: str
    cut: Cut
    dtype: torch.dtype

    def is_whole(self) -> bool:
        return self.cut.local_shape == self.cut.shape


class Survey(NamedTuple):
    """What a source yields on this rank."""

    #: Whether each was on an accelerator.
    forms: dict[Form, bool]
    #: Those that other ranks publish.
    left_to_others: frozenset[Form] = frozenset()

    @classmethod
    def of(cls, items: Iterable[Any]) -> Survey:
        forms: dict[Form, bool] = {}
        _visit(items, lambda form, tensor, _: forms.update({form: not tensor.is_cpu}))
        return cls(forms)

    def wholes(self) -> str:
        """It is equal on ranks that yield the same whole tensors, as those do that gather them."""
        return hashlib.sha256(repr(self._wholes()).encode()).hexdigest()

    def shared_with(self, everyones_wholes: Sequence[str | None], rank: int) -> Survey:
        """Deal the whole tensors out among the ranks that have them, so that none copies the whole model."""
        alike = [at for at, wholes in enumerate(everyones_wholes) if wholes == everyones_wholes[rank]]
        loads, place, left = [(0, at) for at in range(len(alike))], alike.index(rank), set()
        for form in sorted(self._wholes(), key=_bytes, reverse=True):
            load, first = loads[0]
            heapq.heapreplace(loads, (load + _bytes(form), first))
            if (place - first) % len(alike) >= PUBLISHERS_OF_A_WHOLE:
                left.add(form)
        return self._replace(left_to_others=frozenset(left))

    def _wholes(self) -> list[Form]:
        return sorted(filter(Form.is_whole, self.forms), key=lambda form: form.name)


class Copies:
    """Host buffers for what this rank publishes of a source. `state` has them as a state dict."""

    def __init__(self, survey: Survey) -> None:
        self._forms = survey.forms.keys()
        shapes = {
            form: torch.empty(form.cut.local_shape, dtype=form.dtype, device="meta")
            for form in survey.forms
            if form not in survey.left_to_others
        }
        remote = {form: it for form, it in shapes.items() if survey.forms[form]}
        self._buffers = dict(zip(remote, Mirrors(list(remote.values())).buffers, strict=True))
        self._buffers.update({form: room_like(it) for form, it in shapes.items() if form not in remote})
        self.state: dict[str, list[Part]] = {}
        #: The names that have required a gradient, which their copies don't.
        self.trained: set[str] = set()
        for form in shapes:
            buffer, cut = self._buffers[form], form.cut
            parts = [
                Part(it, box.offset, cut.shape) for box, it in zip(cut.boxes, views(buffer, cut), strict=True)
            ]
            self.state.setdefault(form.name, []).extend(
                parts or [Part(buffer, (0,) * buffer.ndim, cut.shape)]
            )

    def fill(self, items: Iterable[Any]) -> list[str]:
        """Copy the tensors, and return the names of those that differ from the survey's or didn't come."""

        def copy(form: Form, tensor: torch.Tensor, is_trained: bool) -> None:
            if is_trained:
                self.trained.add(form.name)
            if (buffer := self._buffers.get(form)) is not None:
                make_ready([tensor])
                buffer.copy_(values_of(form.name, tensor))

        return [form.name for form in _visit(items, copy) ^ self._forms]


def _visit(items: Iterable[Any], visit: Callable[[Form, torch.Tensor, bool], None]) -> set[Form]:
    """Show `visit` each local tensor of the items and whether it is trained, and return their forms."""
    seen: set[Form] = set()
    for item in items:
        if not (isinstance(item, tuple | list) and len(item) == 2):
            raise InvalidArgument(f"a source must yield (name, tensor), not {type(item).__name__}")
        scan = Scan({item[0]: item[1]})
        trained = scan.with_gradients()
        for name, entry in scan.entries().items():
            for position, cut in entry.locals:
                form = Form(name, cut, scan.tensors[position].dtype)
                if form in seen and cut.boxes:
                    raise InvalidArgument(f"tensor {name!r} was yielded twice")
                seen.add(form)
                visit(form, scan.tensors[position], position in trained)
        # The source may need this tensor's memory for the next.
        del item, scan
    return seen


def _bytes(form: Form) -> int:
    return math.prod(form.cut.local_shape) * form.dtype.itemsize
