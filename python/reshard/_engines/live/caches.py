"""What a model makes of its weights as it serves, such as a table of positions for each size of image.

An engine's own reload leaves most such caches alone. Nothing tells one from a workspace, but a model that
has made either on demand can do so again. So each load first takes them all back.
"""

from __future__ import annotations

import contextlib
import functools
import gc
from collections.abc import Iterator
from typing import Any

import torch

from .code import is_known
from .holders import Change, Holder, Snapshot, Walk, items_of, put_back
from .reachable import kv_storages

#: A module's parameters, children and hooks are set by the engine or its user, and not on demand.
_NOT_ON_DEMAND = vars(torch.nn.Module()).keys() - {"_buffers", "_non_persistent_buffers_set"}
#: What the connector sets on a model between loads.
_OF_PLANS = {"load_weights", "_register_bias", "_reshard_unforeseeable"}
#: On CPUs vLLM packs a tied head on demand, into a handle that is no tensor. Its reload drops that too.
_PACKED = "cpu_linear"
_MEMOISED: Any = type(functools.cache(len))


def outdate_derived(model: torch.nn.Module) -> None:
    """Some layers cache what they derive from a weight until its version counter moves, as in no loader."""
    torch.autograd.graph.increment_version([*model.parameters(), *model.buffers()])


class Caches:
    """Make it once the engine has warmed up, since captured graphs may read what was made until then."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model = model
        self._note()
        own = (gc.get_referents(it) for it in self._misses)
        self._in_graphs = [dict(it) if isinstance(it, dict) else it for each in own for it in each]

    def drop(self) -> None:
        """Put each object that has gained a tensor, and those that lead to it, back as they were.

        That goes for all of their attributes, since a count or a flag may say what the cache has.
        """
        changes = list(self._snapshot.changes())
        owners = [it.holder.owners for it in changes if _PACKED in it.keys]
        if gains := [(it.holder.owners, made) for it in changes if (made := self._storages_in(it))]:
            with torch._C.DisableTorchFunction():
                own = (it for it in self._model.parameters() if it.layout is torch.strided)
                known = kv_storages(self._model) | {it.untyped_storage() for it in own}
            owners += [it for it, made in gains if made - known]
        reset = {it[: end + 1] for it in owners for end in range(len(it))}
        for change in (it for it in changes if it.holder.owners in reset):
            put_back(change._replace(keys=[it for it in change.keys if it not in _OF_PLANS]))
        for function, misses in self._misses.items():
            if function.cache_info().misses != misses:
                function.cache_clear()
                self._misses[function] = 0

    @contextlib.contextmanager
    def dropped(self) -> Iterator[None]:
        """For the engine's own load. The model's tensors at its end are no caches."""
        self.drop()
        # The load may replace tensors, which must not be kept alive.
        del self._walk, self._snapshot
        try:
            yield
        finally:
            self._note()

    def _note(self) -> None:
        self._walk = Walk(self._model)
        holders = list(filter(self._is_its_own, self._walk.holders))
        self._snapshot = Snapshot(holders)
        of_plugins = (items_of(it.table) for it in holders if it.path.startswith("<"))
        memoised = (it for each in of_plugins for _, it in each if type(it) is _MEMOISED)
        self._misses = {it: it.cache_info().misses for it in memoised if not is_known(it.__module__)}

    def _is_its_own(self, it: Holder) -> bool:
        return self._walk.shared.isdisjoint(it.owners[1:]) and _NOT_ON_DEMAND.isdisjoint(it.path.split("."))

    def _storages_in(self, change: Change) -> set[torch.UntypedStorage]:
        """Tables of integers, such as the places of experts, are the engine's."""
        now = dict(items_of(change.holder.table))
        with torch._C.DisableTorchFunction():
            return {
                it.untyped_storage()
                for key in change.keys
                for it in self._walk.within(now.get(key))
                if issubclass(type(it), torch.Tensor) and it.layout is torch.strided
                if it.is_floating_point() or it.is_complex()
            }
