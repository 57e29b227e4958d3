"""What a model makes of its weights as it warms up, such as an f32 copy of a norm.

Captured graphs read those tensors at their addresses, and run none of the Python that would make them again.
So each load works them out anew, in place. It doesn't matter where the engine keeps them.
"""

from __future__ import annotations

import itertools
import weakref
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from reshard._torch.streams.slices import written_by

from .tape import COLLECTIVE, OVERWRITES, leaves, mapped
from .views import View


@dataclass(eq=False)
class _Memory:
    is_of_weights: bool
    #: Whether it comes from `empty`. A kernel that torch doesn't see may then fill it with anything.
    is_blank: bool = False
    #: Those that have made it and written to it. A weight has none.
    steps: list[_Step] = field(default_factory=list)


@dataclass(frozen=True)
class _Operand:
    memory: _Memory
    view: View


class _Step(NamedTuple):
    at: int
    function: Any
    arguments: Any
    #: For each tensor of its result, the new memory if it has any.
    made: list[_Operand | None]


class Derived(TorchDispatchMode):
    """In its blocks, it follows each operation that takes nothing but weights, constants and such results."""

    supports_higher_order_operators = True

    def __init__(self, model: torch.nn.Module) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        weights = (it for it in (*model.parameters(), *model.buffers()) if _has_memory(it))
        self._memories = weakref.WeakKeyDictionary({it.untyped_storage(): _Memory(True) for it in weights})
        self._count = itertools.count()
        self._kept: dict[_Memory, torch.UntypedStorage] = {}
        self._plans: list[list[_Step]] = []

    def settle(self) -> None:
        """For the end of the warm-up. The results that still exist are the engine's caches."""
        alive = {it: storage for storage, it in self._memories.items()}
        for memory in (it for it in alive if it.is_of_weights and it.steps):
            needed, steps, unseen = {memory}, {}, [memory]
            while unseen:
                for step in unseen.pop().steps:
                    steps[step.at] = step
                    unseen += (new := {it.memory for it in leaves(step.arguments, _Operand)} - needed)
                    needed |= new
            self._kept |= {it: alive[it] for it in needed if it in alive and it.is_of_weights}
            if all(it.steps or it in alive for it in needed):
                self._plans.append([steps[it] for it in sorted(steps)])
        self._memories.clear()

    @torch.inference_mode()
    def renew(self) -> None:
        for steps in self._plans:
            storages = dict(self._kept)

            def given(it: Any, storages: dict[_Memory, torch.UntypedStorage] = storages) -> Any:
                if not isinstance(it, _Operand):
                    return it
                return it.view.on(storages[it.memory], it.view.offset * it.view.dtype.itemsize)

            for step in steps:
                args, kwargs = mapped(given, step.arguments)
                for own, it in zip(
                    step.made, leaves(step.function(*args, **kwargs), torch.Tensor), strict=True
                ):
                    if own is not None and own.memory in self._kept:
                        given(own).copy_(it)
                    elif own is not None:
                        storages[own.memory] = it.untyped_storage()

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **(kwargs := kwargs or {}))
        if hasattr(function, "_schema"):
            with torch._C.DisableTorchFunction():
                self._note(function, args, kwargs, result)
        return result

    def _note(self, function: Any, args: Any, kwargs: Any, result: Any) -> None:
        name, tensors = function.overloadpacket.__name__, list(leaves((args, kwargs), torch.Tensor))
        if name == "lift_fresh":
            # `torch.tensor` shows what it has made only here.
            self._add_constant(result)
            return
        written = [it for it in written_by(function, args, kwargs) if _has_memory(it)]
        known = [self._memories.get(it.untyped_storage()) if _has_memory(it) else None for it in tensors]
        targets = [self._memories.get(it.untyped_storage()) for it in written]
        read = known[1:] if name in OVERWRITES else known
        is_followed = all(it and not it.is_blank for it in read) and all(it and it.steps for it in targets)
        if not is_followed or COLLECTIVE.search(str(function)):
            for it in written:
                self._memories.pop(it.untyped_storage(), None)
            return
        old = {it.untyped_storage() for it in tensors}
        new = [
            it if _has_memory(it) and it.untyped_storage() not in old else None
            for it in leaves(result, torch.Tensor)
        ]
        if not written and all(it is None for it in new):
            return
        is_of_weights = any(it and it.is_of_weights for it in read)
        step = _Step(next(self._count), function, mapped(self._operand, (args, kwargs)), [])
        for made in new:
            if made is not None:
                self._memories[made.untyped_storage()] = _Memory(is_of_weights, "empty" in name, [step])
            step.made.append(self._operand(made))
        for target in filter(None, targets):
            target.steps.append(step)
            target.is_of_weights, target.is_blank = target.is_of_weights or is_of_weights, False

    def _add_constant(self, it: torch.Tensor) -> None:
        self._memories[it.untyped_storage()] = made = _Memory(False)
        made.steps.append(_Step(next(self._count), it.clone().clone, ((), {}), [self._operand(it)]))

    def _operand(self, it: Any) -> Any:
        if not isinstance(it, torch.Tensor):
            return it
        view = View(0, it.dtype, it.device, tuple(it.shape), it.stride(), int(it.storage_offset()))
        return _Operand(self._memories[it.untyped_storage()], view)


def _has_memory(it: torch.Tensor) -> bool:
    return it.layout is torch.strided and not it.is_meta
