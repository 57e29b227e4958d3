"""What a rank does to its model in the pause: a write through its map, or else vLLM's own reload."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Collection, Iterable
from typing import Any

import torch
from vllm.config import ModelConfig

import reshard
from reshard._engines.follower import Follower
from reshard._engines.live import Caches, Diverged
from reshard._engines.live.caches import outdate_derived

from . import _reload
from ._load import Load
from ._log import logger
from ._ranks import of_all_ranks, on_all_ranks


class Writing:
    """In one update, some ranks may `patch` while others `reload`.

    Attributes:
        torn: Whether the model holds no version. The caller clears it once an update has succeeded.
        was_disturbed: Whether a map was voided since the last load. An engine that sleeps in each step
            would learn one in vain, so only a load that follows another straight away does.
        caches: Those of the model, and once the engine has warmed up of its drafts too.
        room: In its block the KV cache's memory is free, if that is empty and the device is short.
    """

    def __init__(self, model: torch.nn.Module, config: ModelConfig, device: torch.device) -> None:
        self._model, self._config, self._device = model, config, device
        self.torn = self.was_disturbed = self._has_had_a_map = False
        self.caches = Caches(model)
        self.room: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext
        self._loader: _Loader | None = None

    def patch(self, load: Load, follower: Follower | None, version: int, plan: Callable[[], Load]) -> None:
        """Write only what has changed. If the map no longer holds, `plan` gives the buffers for a reload."""
        assert load.map is not None and self._loader is not None
        self.torn = True
        with on_all_ranks():
            if follower and follower.freeze(version) is None:
                raise reshard.Conflict(f"version {version} is no longer staged")
            if follower:
                load.map.wait_for_the_engine()
                follower.write()
            self.caches.drop()
            try:
                has_run = self._loader._reshard_has_run
                if (reason := "other code has loaded weights" if has_run else load.map.why_void()) is None:
                    with self.room() if load.map.computes else contextlib.nullcontext():
                        return load.map.write()
            except Diverged as error:
                reason = load.map.end(error)
            logger.warning("reshard runs vLLM's own reload, since %s", reason)
            own, load.map = load.map, None
            with self.room(), self.caches.dropped(), own.replaced():
                if own.is_in_place:
                    load = plan()
                    own.copy_to(load.shards)
                load.reload()

    def reload(
        self,
        load: Load,
        info: reshard.Info,
        streamed: Iterable[tuple[str, torch.Tensor]],
        void: Collection[str],
    ) -> None:
        """Load the buffers, and then learn a map.

        All ranks learn the first together, since a loader may call collectives. None that does gets a map, so
        a rank learns later ones by itself if the others still have theirs.
        """
        would_learn = load.may_learn and not self.was_disturbed
        self.was_disturbed = False
        self.torn = self.torn or not load.is_guarded
        noted = load.code.noted() if would_learn else contextlib.nullcontext()
        with self.caches.dropped(), noted, load.reloading():
            learns = load.begin(lambda: load.write(streamed), void, would_learn)
            self.torn = True
            with on_all_ranks() if learns else contextlib.nullcontext():
                _reload.finish(self._model, self._config, self._device)
                load.drafts.load()
        outdate_derived(self._model)
        load.proven = True
        if learns or (would_learn and self._has_had_a_map):
            self.learn(load, info, is_alone=not learns)

    def learn(
        self, load: Load, info: reshard.Info, *, is_alone: bool = False, ahead: reshard.Held | None = None
    ) -> None:
        self._loader = self._loader or _Loader(self._model)
        load.learn(info, self.caches, (lambda it: [it]) if is_alone else of_all_ranks, ahead)
        self._has_had_a_map = load.map is not None
        self._loader._reshard_has_run = False


class _Loader:
    """Notes each call of a model's `load_weights`, which may change what no map writes."""

    def __init__(self, model: Any) -> None:
        self._reshard_has_run, load_weights = False, model.load_weights

        @functools.wraps(load_weights)
        def noted(*arguments: Any, **keywords: Any) -> Any:
            self._reshard_has_run = True
            return load_weights(*arguments, **keywords)

        model.load_weights = noted
