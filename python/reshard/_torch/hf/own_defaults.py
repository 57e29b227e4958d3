"""The settings that a model's own class of config fills in by itself.

An engine must not run that class, and its checkpoint may lack them. The trainer runs it anyway.
"""

from __future__ import annotations

import contextlib
import copy
import json
import logging
from collections.abc import Iterator, Mapping
from typing import Any

OWN_DEFAULTS = "own_defaults.json"
#: These are long, and no engine compares them.
PASSED_OVER = ("id2label", "label2id", "quantization_config")
#: Each entry takes the making of a config. A dict with more is a table, and is a default only as a whole.
MAX_ENTRIES = 200


def own_defaults(config: Any) -> str:
    """A part of the config's file. Without all of that part, the class makes the same config."""
    kind, rest = type(config), config.to_diff_dict()
    defaults: dict[str, Any] = {}
    with _quiet():
        if (whole := _made(kind, rest)) is not None:
            for path in list(_paths(rest)):
                if _made(kind, fewer := _without(rest, path)) == whole:
                    rest = fewer
                    _copy(whole, defaults, path)
    return json.dumps(defaults, separators=(",", ":"))


def _made(kind: Any, settings: Mapping[str, Any]) -> Any:
    try:
        return json.loads(kind(**copy.deepcopy(settings)).to_json_string(use_diff=False))
    except Exception:
        # Each class has checks of its own.
        return None


def _paths(settings: Mapping[str, Any]) -> Iterator[tuple[str, ...]]:
    """A dict comes before its entries, since a class may have a default for it, or for each of them."""
    for name, value in settings.items():
        if name not in PASSED_OVER:
            yield (name,)
            inner = [(name, *it) for it in _paths(value if isinstance(value, dict) else {})]
            # The config of a part of the model is no table.
            if len(inner) <= MAX_ENTRIES or "model_type" in value:
                yield from inner


def _without(settings: Mapping[str, Any], path: tuple[str, ...]) -> dict[str, Any]:
    name, inner = path[0], path[1:]
    return {
        key: _without(it, inner) if key == name else it
        for key, it in settings.items()
        if key != name or inner
    }


def _copy(source: Any, target: dict[str, Any], path: tuple[str, ...]) -> None:
    name, inner = path[0], path[1:]
    if isinstance(source, dict) and name in source:
        if inner:
            _copy(source[name], target.setdefault(name, {}), inner)
        else:
            target[name] = source[name]


@contextlib.contextmanager
def _quiet() -> Iterator[None]:
    """A class warns of settings that don't fit together."""
    logger = logging.getLogger("transformers")
    level = logger.level
    logger.setLevel(logging.ERROR)
    try:
        yield
    finally:
        logger.setLevel(level)
