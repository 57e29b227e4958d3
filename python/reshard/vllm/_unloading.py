"""Taking an adapter that a server has unloaded out of its workers, once no request needs it."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Any

from vllm.exceptions import VLLMValidationError

POLL_S = 0.5


class Unloading:
    """For one `AsyncLLM`. `paths` has the adapters that its workers are known to have, by their ids."""

    def __init__(self, engine: Any, paths: dict[int, str]) -> None:
        self._engine, self._paths = engine, paths
        self._unloaded: set[int] = set()
        #: The adapter of each request that the engine has yet to register.
        self._admitted: list[int] = []
        self._removals: set[asyncio.Task[None]] = set()

    def begin(self, number: int) -> None:
        self._unloaded.add(number)
        self._removals.add(removal := asyncio.create_task(self._remove(number)))
        removal.add_done_callback(self._removals.discard)

    @contextlib.contextmanager
    def admitting(self, number: int) -> Iterator[None]:
        """A request that found its adapter before the unloading may load it again in this block."""
        self._admitted.append(number)
        try:
            yield
        finally:
            self._admitted.remove(number)
            if number in self._unloaded:
                self.begin(number)

    async def _remove(self, number: int) -> None:
        while self._is_used(number):
            await asyncio.sleep(POLL_S)
        if self._paths.pop(number, None) is not None:
            # vLLM keeps the adapters of data-parallel engines that share experts.
            with contextlib.suppress(VLLMValidationError):
                await self._engine.remove_lora(number)

    def _is_used(self, number: int) -> bool:
        adapters = (it.lora_request for it in self._engine.output_processor.request_states.values())
        return number in self._admitted or any(it and it.lora_int_id == number for it in adapters)
