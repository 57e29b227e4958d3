"""How two versions differ."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Literal, NamedTuple, TypeAlias

from ._files import FILE_PREFIX

Status: TypeAlias = Literal["same", "changed", "added", "removed", "reshaped", "retyped"]
#: A tensor's name, status, changed elements and elements, and whether it is the same alias in both versions.
Row: TypeAlias = tuple[str, Status, int | None, int, bool]


class TensorDiff(NamedTuple):
    """How one tensor differs. Only one that has the same dtype and shape in both versions is compared."""

    status: Status
    #: How many elements have other bits, or None if it wasn't compared.
    changed: int | None
    #: In the second version, if that has it.
    elements: int

    @property
    def changed_fraction(self) -> float | None:
        return None if self.changed is None else self.changed / max(self.elements, 1)


@dataclass(frozen=True)
class Diff:
    """From `Store.diff`.

    Attributes:
        a: The first version's number.
        b: The second's.
        changed: The elements that differ, in all tensors that were compared. Tied weights count once.
        elements: All elements of those tensors.
        tensors: Each tensor of either version, by name.
        files: The names of the small files that differ.
    """

    a: int
    b: int
    changed: int
    elements: int
    tensors: dict[str, TensorDiff] = field(repr=False)
    files: tuple[str, ...]

    @property
    def changed_fraction(self) -> float:
        return self.changed / max(self.elements, 1)


def describe_diff(a: int, b: int, rows: list[Row]) -> Diff:
    tensors, files, total_changed, total = {}, [], 0, 0
    for name, status, changed, elements, is_alias in rows:
        if not name.startswith(FILE_PREFIX):
            tensors[name] = TensorDiff(status, changed, elements)
            if changed is not None and not is_alias:
                total_changed, total = total_changed + changed, total + elements
        elif status != "same":
            files.append(name.removeprefix(FILE_PREFIX))
    return Diff(a, b, total_changed, total, tensors, tuple(files))
