"""NumPy's basic indexing, as a box to read and what is left to do after reading it."""

import operator
from typing import Any, NamedTuple

from ._arguments import refuse, show
from ._errors import InvalidArgument


class Selection(NamedTuple):
    """The smallest box around an index's elements, and the index that picks them from that box."""

    offset: list[int]
    size: list[int]
    rest: tuple[Any, ...]


def select(index: object, shape: tuple[int, ...]) -> Selection:
    offset: list[int] = []
    size: list[int] = []
    rest: list[Any] = []
    for item in _expand(index, len(shape)):
        if item is None:
            rest.append(None)
            continue
        picked = _pick(item, shape[len(offset)], axis=len(offset))
        ends = sorted((picked[0], picked[-1])) if picked else (0, -1)
        offset.append(ends[0])
        size.append(ends[1] - ends[0] + 1)
        rest.append(slice(None, None, picked.step) if isinstance(item, slice) else 0)
    # With an Ellipsis, integers on every axis still give an array.
    return Selection(offset, size, (*rest, ...))


def _expand(index: object, dimensions: int) -> list[object]:
    """Return one item for each axis, and the Nones between them."""
    items = list(index) if isinstance(index, tuple) else [index]
    gaps = [at for at, item in enumerate(items) if item is ...]
    if len(gaps) > 1:
        raise InvalidArgument("an index can have only one Ellipsis")
    given = sum(item is not None and item is not ... for item in items)
    if given > dimensions:
        raise InvalidArgument(f"the index has {given} dimensions, but the tensor has {dimensions}")
    at = gaps[0] if gaps else len(items)
    return items[:at] + [slice(None)] * (dimensions - given) + items[at + 1 :]


def _pick(item: Any, length: int, axis: int) -> range:
    try:
        if isinstance(item, slice):
            return range(length)[item]
        if not isinstance(item, bool):
            at = range(length)[operator.index(item)]
            return range(at, at + 1)
    except IndexError:
        where = f"axis {axis} of length {length}"
        raise InvalidArgument(f"index {show(operator.index(item))} is out of range for {where}") from None
    except (TypeError, ValueError):
        pass
    raise refuse("each part of an index", "an integer, a slice with a step other than 0, None or ...", item)
