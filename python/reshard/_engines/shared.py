"""A question that many callers have for an engine which answers one a step."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class SharedQuestion(Generic[T]):
    """One is under way at a time. All who ask meanwhile share the next, so no answer predates its caller."""

    def __init__(self) -> None:
        self._alone = asyncio.Lock()
        self._next: asyncio.Task[T] | None = None
        #: The loop keeps only weak references to its tasks.
        self._running: asyncio.Task[T] | None = None

    def ask(self, question: Callable[[], Awaitable[T]]) -> asyncio.Task[T]:
        """Others may have the same task, so don't cancel it."""
        if self._next is None:
            self._next = asyncio.create_task(self._run(question))
            # All its callers may have stopped waiting by the time that it fails.
            self._next.add_done_callback(lambda it: it.cancelled() or it.exception())
        return self._next

    async def _run(self, question: Callable[[], Awaitable[T]]) -> T:
        async with self._alone:
            self._running, self._next = self._next, None
            return await question()
