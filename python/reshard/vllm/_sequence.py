"""vLLM's steps of the shared sequence, in a front end. Its cores take them in `_core.py`."""

from __future__ import annotations

from collections.abc import Awaitable, Callable
from typing import Any

from reshard._engines import sequence
from reshard.serving import Update

#: Makes a call of `collective_rpc` in each of the front end's engines, and gives all their answers.
Ask = Callable[..., Awaitable[list[Any]]]


class Load:
    """With no update it is a trainer's, of the version that `update_weights` has given the workers."""

    def __init__(self, ask: Ask, update: Update | None, *, may_wait: bool = True) -> None:
        self._ask, self._may_wait = ask, may_wait
        self._fields = None if update is None else list(update)

    async def hold(self) -> str | None:
        # Each question waits for the end of a step.
        answers = await self._ask("reshard_hold", self._fields) if self._may_wait else []
        if later := [it for it in answers if isinstance(it, int)]:
            raise sequence.Superseded(max(later))
        return next(filter(None, answers), None)

    async def confirm(self) -> None:
        await self._ask("reshard_confirm", self._fields)

    async def write(self) -> int:
        if self._fields is not None:
            return sum(await self._ask("reshard_apply", self._fields))
        await self._ask("finish_weight_update")
        return 0

    async def release(self) -> None:
        await self._ask("reshard_release")


async def finish_update(ask: Ask) -> list[None]:
    await sequence.run(Load(ask, None), None)
    return [None]


def finish_update_blocking(ask: Callable[..., list[Any]]) -> list[None]:
    """For `LLM`, which has no event loop. Its calls block, so the sequence never yields."""

    async def ask_at_once(*question: Any) -> list[Any]:
        return ask(*question)

    try:
        finish_update(ask_at_once).send(None)
    except StopIteration:
        return [None]
    raise AssertionError("the sequence has waited for an event loop")
