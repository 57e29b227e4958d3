"""Has verl refuse our back end at its start in the modes that would ignore it, on import."""

from __future__ import annotations

import functools
from typing import Any

import verl.utils.config

import reshard

#: Their trainers replace any back end with verl's own, and would publish nothing.
COLOCATED = ("sync", "colocate_async")

_theirs = verl.utils.config.validate_config


@functools.wraps(_theirs)
def _validate_config(config: Any, *arguments: Any, **keywords: Any) -> Any:
    is_ours = config.actor_rollout_ref.rollout.checkpoint_engine.backend == "reshard"
    if is_ours and (mode := config.trainer.v1.trainer_mode) in COLOCATED:
        raise reshard.InvalidArgument(
            f"with trainer_mode={mode}, verl ignores checkpoint_engine.backend=reshard and publishes "
            "nothing; set trainer.v1.trainer_mode=separate_async, or leave the back end out"
        )
    return _theirs(config, *arguments, **keywords)


verl.utils.config.validate_config = _validate_config
