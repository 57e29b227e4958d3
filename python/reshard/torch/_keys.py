"""Matching a target's keys with a version's tensors."""

from __future__ import annotations

from collections.abc import Hashable, Mapping, Sequence
from typing import NamedTuple

from reshard import Info, InvalidArgument

from ._state import Entry

#: How many keys of each kind a message lists.
MAX_LISTED_KEYS = 20


class KeyMismatch(InvalidArgument, RuntimeError):
    """A strict subscriber's keys aren't the version's. No tensor has changed.

    Attributes:
        missing_keys: In the target, but not in the version.
        unexpected_keys: In the version, but not in the target.
    """

    missing_keys: Sequence[str] = ()
    unexpected_keys: Sequence[str] = ()


class Keys(NamedTuple):
    """The entries to read, and the keys that one side lacks."""

    read: dict[str, Entry]
    missing: list[str]
    unexpected: list[str]


def match(entries: Mapping[str, Entry], info: Info | None) -> Keys:
    """Without a version yet, it expects the target's own keys."""
    stored = dict.fromkeys(entries if info is None else info.tensors)
    # Tied tensors are read once. As in load_state_dict, the last of their names wins.
    by_memory: dict[Hashable, str] = {entry.memory: name for name, entry in entries.items() if name in stored}
    return Keys(
        read={name: entries[name] for name in by_memory.values()},
        missing=[name for name, entry in entries.items() if entry.memory not in by_memory],
        unexpected=[name for name in stored if name not in entries],
    )


def check(model: str, version: int, missing: Sequence[str], unexpected: Sequence[str]) -> None:
    """Raise `KeyMismatch`, in the words of load_state_dict, unless both lists are empty."""
    lines = [
        f"\n\t{kind} key(s) in state_dict: {_listed(keys)}."
        for kind, keys in (("Missing", missing), ("Unexpected", unexpected))
        if keys
    ]
    if lines:
        error = KeyMismatch(
            f"version {version} of model {model!r} doesn't have the target's keys; "
            f"rename them, or pass strict=False:{''.join(lines)}"
        )
        error.missing_keys, error.unexpected_keys = list(missing), list(unexpected)
        raise error


def _listed(keys: Sequence[str]) -> str:
    more = f" and {len(keys) - MAX_LISTED_KEYS} more" if len(keys) > MAX_LISTED_KEYS else ""
    return ", ".join(map(repr, keys[:MAX_LISTED_KEYS])) + more
