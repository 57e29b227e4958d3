"""Packed words whose codes come from several boxes, which may be on several ranks.

Each box packs its own codes, and leaves the others at zero. The largest of each code is then the right one.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence

import torch

from reshard._torch.tensors.boxes import Box

from .four_bits import packed, unpacked

#: For a weight's name and a column of its words, the range of rows in which that is cut.
Cuts = dict[tuple[str, int], tuple[int, int]]


def cut_columns(start: int, size: int, per_word: int) -> set[int]:
    """The columns of words of which a run of elements has only a part."""
    return {it // per_word for it in (start, start + size) if it % per_word}


def cuts_of(name: str, boxes: Sequence[Box], per_word: int) -> Iterator[Cuts]:
    for box in boxes:
        rows = (box.offset[0], box.offset[0] + box.size[0])
        yield {(name, it): rows for it in cut_columns(box.offset[-1], box.size[-1], per_word)}


def united(all_cuts: Iterable[Mapping[tuple[str, int], tuple[int, int]]]) -> Cuts:
    found: Cuts = {}
    for key, (start, stop) in sorted(item for cuts in all_cuts for item in cuts.items()):
        first, end = found.get(key, (start, stop))
        found[key] = (min(first, start), max(end, stop))
    return found


class CutWords:
    """One rank's part in the exchange of the codes of all ranks' `cuts`."""

    def __init__(self, cuts: Cuts, per_word: int) -> None:
        *starts, self._count = itertools.accumulate(
            (stop - start for start, stop in cuts.values()), initial=0
        )
        #: Where each column's row 0 would be among the words that are exchanged.
        self._origins = {key: at - rows[0] for (key, rows), at in zip(cuts.items(), starts, strict=True)}
        self._per_word = per_word
        self._own: list[tuple[slice, torch.Tensor]] = []

    def __bool__(self) -> bool:
        return bool(self._count)

    def add(self, name: str, offset: Sequence[int], columns: int, words: torch.Tensor) -> None:
        """`words` will have the codes of so many columns of a weight, from `offset` on."""
        for column in cut_columns(offset[-1], columns, self._per_word):
            start = self._origins[name, column] + offset[0]
            own = words.narrow(1, column - offset[-1] // self._per_word, 1)
            self._own.append((slice(start, start + len(words)), own))

    def own_codes(self) -> torch.Tensor:
        codes = torch.zeros(self._count, self._per_word, dtype=torch.int32, device="cpu")
        for rows, words in self._own:
            codes[rows] |= unpacked(words.cpu())
        return codes

    def complete(self, codes: torch.Tensor) -> None:
        """Takes the largest of all ranks' `own_codes`."""
        for rows, words in self._own:
            words.copy_(packed(codes[rows].to(torch.uint8), 0, words.dtype))
