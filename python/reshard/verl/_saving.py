"""Has verl wait until its last version is saved. Ray ends the actors without their exit handlers."""

from __future__ import annotations

import asyncio
import functools
from typing import Any

from verl.checkpoint_engine.base import CheckpointEngineManager
from verl.utils.ray_utils import auto_await

import reshard


@functools.cache
def extend_manager() -> None:
    """verl's trainers call `wait_for_weight_update` as they end, with the weights of their last sync."""
    theirs = CheckpointEngineManager.wait_for_weight_update

    async def ours(manager: Any) -> None:
        if manager.backend == "reshard" and (lost := await _lost_sync(manager)):
            await manager.update_weights(**lost)
            if await _lost_sync(manager):
                raise reshard.Lost("the last sync's version was lost unsaved, and so was the next")
        await theirs(manager)

    CheckpointEngineManager.wait_for_weight_update = auto_await(functools.wraps(theirs)(ours))


async def _lost_sync(manager: Any) -> Any:
    actor = manager.actor_wg
    return (await asyncio.gather(*actor.execute_checkpoint_engine(["lost_sync"] * actor.world_size)))[0]
