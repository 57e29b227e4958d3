"""Reading any JSON, including what Python's own parser refuses for its depth or its long integers."""

import json
import re
from decimal import Decimal
from typing import Any

_TOKEN = re.compile(r'[\[\]{}]|"(?:[^"\\]|\\.)*+"|[^\s\[\]{}:,"]+')


def loads(text: str) -> Any:
    """The value of a text that is known to be JSON."""
    try:
        return json.loads(text)
    except (RecursionError, ValueError):
        return _loads_flat(text)


def _loads_flat(text: str) -> Any:
    # The items of each array that is open, and the keys and values of each object, in turn.
    stack: list[list[Any]] = [[]]
    for token in _TOKEN.findall(text):
        if token in ("[", "{"):
            stack.append([])
        elif token in ("]", "}"):
            items = stack.pop()
            stack[-1].append(items if token == "]" else dict(zip(items[::2], items[1::2], strict=True)))
        else:
            stack[-1].append(json.loads(token, parse_int=lambda digits: int(Decimal(digits))))
    return stack[0][0]
