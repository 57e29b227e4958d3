"""The tensors that a model has at each publish, under a recording's names."""

from __future__ import annotations

import copy
from operator import getitem
from typing import Any

import torch

from reshard import InvalidArgument, _native
from reshard._torch.tensors.binding import room_like
from reshard._torch.tensors.boxes import whole_cut
from reshard._torch.tensors.mapped import Mapped
from reshard._torch.tensors.offloading import refuse_offloaded
from reshard._torch.tensors.state import Scan
from reshard._torch.tensors.tracing import Alone, Communicates

from ._gathers import Gathers
from ._recording import Recording
from ._settings import check_plain, meaning_of

AGAIN = "call reshard.megatron.source again on every rank, and make a new Publisher"


class Live:
    """A source. While no tensor has moved, a call does nothing in Python for those that Bridge only moves."""

    def __init__(self, recording: Recording) -> None:
        export = self._export = recording.export
        tasks = {at: export.tasks[at] for at in export.own}
        # Virtual stages may have tensors of the same name.
        keys = {at: f"{it.global_param_name} of chunk {it.vp_stage}" for at, it in tasks.items()}
        self._keys, self._key_of = list(keys.values()), keys
        self._attributes = [it.param_name.rpartition(".")[2] for it in tasks.values()]
        self._holders = list(map(_holder, (it.megatron_module for it in tasks.values()), self._attributes))
        self._forms = {keys[at]: (it.param_weight.shape, it.param_weight.dtype) for at, it in tasks.items()}
        self._children = [it._modules for chunk in export.chunks for it in chunk.modules() if it._modules]
        self._first_children = [it.copy() for it in self._children]
        self._plan = {
            name: [(keys[at], cut) for at, cut in it.cuts]
            for name, it in recording.results.items()
            if it.cuts
        }
        self._computed, self._computes = recording.computed, bool(recording.computed or recording.made)
        self._buffers: dict[str, torch.Tensor] = {}
        self._marks, self._gathers = _native.Marks([]), Gathers(())
        self._meanings = [meaning_of(it) for it in export.chunks]
        self._first_meanings = copy.deepcopy([it() for it in self._meanings])
        self._first_code = export.others_code()
        export.forget_tensors()

    def __call__(self) -> Mapped:
        if self._children != self._first_children:
            raise InvalidArgument(f"one of the model's layers was replaced; {AGAIN}", code="tensors_changed")
        for now, first in zip((it() for it in self._meanings), self._first_meanings, strict=True):
            if now != first:
                name = min(it for it in now if now[it] != first[it])
                raise InvalidArgument(f"the model's {name} has changed; {AGAIN}", code="tensors_changed")
        if self._export.others_code() != self._first_code:
            raise InvalidArgument(
                f"a hook or a function of Bridge was replaced; {AGAIN}", code="tensors_changed"
            )
        found = list(map(getitem, self._holders, self._attributes))
        tensors = dict(zip(self._keys, found, strict=True))
        if not self._marks.fit(found):
            marks = _native.Marks(found)
            self._check(tensors)
            # DDP moves the parameters into its buffers, so a wrapper that came later shows here too.
            self._marks, self._gathers = marks, Gathers(found)
        self._gathers.check_ended()
        if self._computes:
            tensors |= self._compute(tensors)
        return Mapped(tensors, self._plan)

    def _check(self, tensors: dict[str, torch.Tensor]) -> None:
        refuse_offloaded(tensors.items(), {key for key, (shape, _) in self._forms.items() if shape.numel()})
        for key, tensor in tensors.items():
            check_plain(key, tensor)
            if (tensor.shape, tensor.dtype) != self._forms[key]:
                raise InvalidArgument(
                    f"tensor {key!r} has another shape or dtype than when it was recorded; {AGAIN}",
                    code="tensors_changed",
                )
        # This refuses freed memory, which Bridge would read.
        Scan({self._key_of[at]: tensors[self._key_of[at]] for at in self._computed}).entries()

    def _compute(self, tensors: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        """The results stay at their addresses, so that the publisher needn't bind them again."""
        run = self._export.run(self._computed, lambda at: tensors[self._key_of[at]], across_stages=False)
        try:
            with Alone():
                made = {name: it.to("cpu", copy=True) for name, it in run}
        except Communicates as reason:
            raise InvalidArgument(f"Bridge's export has changed, since {reason}; {AGAIN}") from None
        if not self._buffers:
            self._buffers = {name: room_like(it) for name, it in made.items()}
            self._plan |= {name: [(name, whole_cut(tuple(it.shape)))] for name, it in made.items()}
        forms = [{(name, it.shape, it.dtype) for name, it in each.items()} for each in (made, self._buffers)]
        if changed := forms[0] ^ forms[1]:
            name = min(name for name, *_ in changed)
            raise InvalidArgument(f"Bridge now exports {name!r} otherwise; {AGAIN}", code="tensors_changed")
        for name, tensor in made.items():
            self._buffers[name].copy_(tensor)
        return self._buffers


def _holder(module: torch.nn.Module, attribute: str) -> dict[str, Any]:
    return module._parameters if attribute in module._parameters else module._buffers
