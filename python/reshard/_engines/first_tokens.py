"""When this process first saw a token of each of the last versions, for the model's timeline."""

from __future__ import annotations

import time

#: A follower asks once a second, and its replica may have loaded several versions meanwhile.
VERSIONS_KEPT = 4

_seen: dict[str, float] = {}


def note(label: str | None, age_ms: int = 0) -> None:
    """Call it for each step's tokens, with the label of the weights that made them."""
    if label is not None and label not in _seen:
        _seen[label] = time.monotonic() - age_ms / 1000
        if len(_seen) > VERSIONS_KEPT:
            del _seen[next(iter(_seen))]


def ages() -> list[tuple[int, int]]:
    """The versions' numbers, each with the milliseconds since its first token."""
    now = time.monotonic()
    numbers = [it for it in list(_seen.items()) if it[0].isdecimal() and int(it[0]) < 1 << 63]
    return [(int(label), round(1000 * (now - at))) for label, at in numbers]
