"""The few operations that run on a device. `crates/plan/src/flat` makes them, and says what each means.

They know nothing of tensors. One tensor spans all of the arrays' addresses, with whatever lies between them,
so it may only ever be indexed. Each result goes to scratch memory, and long lists are taken in runs that fit.
"""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import torch

if TYPE_CHECKING:
    from .workspace import Workspace

#: A dtype for words of each length. The longest are only copied, which keeps every bit.
WORDS = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64, 16: torch.complex128}
#: Of every result in scratch memory. cuBLAS is fastest with it.
ALIGNMENT_BYTES = 256
#: A key has 8 digits of one byte, and a tile's factor has 4 of two.
KEY_DIGITS, FACTOR_DIGITS = 8, 4
#: A product of integer matrices is given a multiple of this many rows.
PRODUCT_ROWS = 32
#: What the host's cast makes of any NaN. Devices differ in theirs.
BF16_NAN = 0x7FC0

#: Where a list starts and ends in its batch's bytes.
List: TypeAlias = tuple[int, int]
#: The address and the length of host memory that lasts only as long as the call.
Lent: TypeAlias = tuple[int, int]
#: A method's name, and its arguments.
Op: TypeAlias = tuple[Any, ...]


class Kept(NamedTuple):
    """A batch in the device's memory."""

    lists: torch.Tensor
    ops: Sequence[Op]
    pieces: int
    #: What `_checksum` gave for the lists on the host, if they are to wait on the device.
    checksum: int | None = None


def at_address(address: int, size: int, device: torch.device) -> torch.Tensor:
    """Bytes that it doesn't own."""
    storage = torch._C._construct_storage_from_data_pointer(address, device, size)
    return torch.empty(0, dtype=torch.uint8, device=device).set_(storage)


def on_host(lent: Lent) -> torch.Tensor:
    return at_address(*lent, torch.device("cpu"))


def upload(tensor: torch.Tensor, room: torch.Tensor) -> torch.Tensor:
    """All that goes up the bus passes here."""
    return room.copy_(tensor)


def download(tensor: torch.Tensor, room: torch.Tensor | None = None) -> torch.Tensor:
    """All that comes down the bus passes here."""
    return (torch.empty_like(tensor, device="cpu") if room is None else room).copy_(tensor)


class Space:
    """Some arrays' addresses on one device. The core calls it on threads of its own."""

    def __init__(self, workspace: Workspace, origin: int, reach: int) -> None:
        self._workspace, self._span = workspace, (origin, reach)

    def keep(self, lent: Lent, ops: Sequence[Op], pieces: int) -> Kept | None:
        with self._workspace.working():
            if (room := self._workspace.spare(lent[1])) is None:
                return None
            checksum = _checksum(on_host(lent), torch.empty(2, dtype=torch.int64, device="cpu"))
            return Kept(upload(on_host(lent), room), ops, pieces, int(checksum))

    def are_sound(self, batches: Sequence[Kept]) -> bool:
        with self._workspace.turn, self._workspace.working():
            sums = Scratch(self._workspace.scratch).take(torch.int64, len(batches), 2)
            for batch, room in zip(batches, sums, strict=True):
                _checksum(batch.lists, room)
            return download(sums)[:, 0].tolist() == [it.checksum for it in batches]

    def run(self, lent: Lent, ops: Sequence[Op], pieces: int) -> bytes:
        with self._workspace.turn, self._workspace.working():
            scratch = Scratch(self._workspace.scratch)
            lists = upload(on_host(lent), scratch.take(torch.uint8, lent[1]))
            return _Runner(self, scratch, Kept(lists, ops, pieces)).run()

    def run_kept(self, batches: Sequence[Kept]) -> list[bytes]:
        with self._workspace.turn, self._workspace.working():
            return [_Runner(self, Scratch(self._workspace.scratch), batch).run() for batch in batches]

    def download(self, start: int, lent: Lent) -> None:
        with self._workspace.working():
            download(self.arrays()[start : start + lent[1]], on_host(lent))

    def memory(self) -> torch.Tensor:
        """What is summed and written."""
        return self.arrays()

    def arrays(self) -> torch.Tensor:
        return at_address(*self._span, self._workspace.device)


class Scratch:
    """What is left of the scratch memory."""

    def __init__(self, free: torch.Tensor) -> None:
        self.free = free

    def take(self, dtype: torch.dtype, *shape: int) -> torch.Tensor:
        size = math.prod(shape) * dtype.itemsize
        taken, self.free = self.free[:size], self.free[-(-size // ALIGNMENT_BYTES) * ALIGNMENT_BYTES :]
        return taken.view(dtype).view(shape)

    def rows(self, wanted: int, *kinds: tuple[torch.dtype, int], multiple: int = 1) -> list[torch.Tensor]:
        """A matrix of each dtype and width. They have the rows that are `wanted`, or as many as fit."""
        row_bytes = sum(dtype.itemsize * width for dtype, width in kinds)
        most = (len(self.free) - len(kinds) * ALIGNMENT_BYTES) // row_bytes
        count = min(most // multiple, -(-wanted // multiple)) * multiple
        return [self.take(dtype, count, width) for dtype, width in kinds]


class _Runner:
    """Runs one batch."""

    def __init__(self, space: Space, scratch: Scratch, batch: Kept) -> None:
        self._space, self._memory, self._batch = space, space.memory(), batch
        if batch.pieces:
            self._products = scratch.take(torch.int64, batch.pieces, FACTOR_DIGITS, KEY_DIGITS).zero_()
        self._free = scratch.free

    def run(self) -> bytes:
        for name, *arguments in self._batch.ops:
            getattr(self, name)(Scratch(self._free), *arguments)
        if not (pieces := self._batch.pieces):
            return b""
        totals = Scratch(self._free).take(torch.int64, pieces, KEY_DIGITS + 2 * FACTOR_DIGITS - 2).zero_()
        for digit in range(FACTOR_DIGITS):
            totals[:, 2 * digit : 2 * digit + KEY_DIGITS].add_(self._products[:, digit])
        return download(totals).numpy().tobytes()

    def _list(self, where: List, item_bytes: int = 8) -> torch.Tensor:
        return self._batch.lists[where[0] : where[1]].view(WORDS[item_bytes])

    def sum(
        self,
        scratch: Scratch,
        word_bytes: int,
        axes: Sequence[tuple[int, int]],
        keys: List,
        starts: List,
        factors: List,
        pieces: List,
    ) -> None:
        tiles = _tiles(self._memory, word_bytes, axes)
        counts = tiles.shape[1:]
        digits = self._list(keys, 1).view(KEY_DIGITS, -1).t()
        lists = self._list(starts), self._list(factors, 2).view(-1, FACTOR_DIGITS, 1), self._list(pieces, 4)
        rows, narrow, wide, scaled = scratch.rows(
            len(lists[0]),
            (torch.int8, len(digits)),
            (torch.int32, KEY_DIGITS),
            (torch.int64, KEY_DIGITS),
            (torch.int64, FACTOR_DIGITS * KEY_DIGITS),
            multiple=PRODUCT_ROWS,
        )
        gathered = rows.view(tiles.dtype)[:, : math.prod(counts)].view(len(rows), *counts)
        for some_starts, some_factors, some_pieces in _runs(lists, len(rows)):
            count = len(some_starts)
            padded = -(-count // PRODUCT_ROWS) * PRODUCT_ROWS
            torch.ops.aten.index.Tensor_out(tiles, [some_starts], out=gathered[:count])
            # Flipping a byte's highest bit, and reading it as signed, takes 128 from it.
            rows[:count].view(torch.int64).bitwise_xor_(0x8080808080808080 - (1 << 64))
            torch._int_mm(rows[:padded], digits, out=narrow[:padded])
            products = scaled[:count].view(count, FACTOR_DIGITS, KEY_DIGITS)
            torch.mul(wide[:count].copy_(narrow[:count])[:, None], some_factors, out=products)
            self._products.index_add_(0, some_pieces, products)

    def add(
        self,
        scratch: Scratch,
        word_bytes: int,
        gap_bytes: int,
        gaps: List,
        jump_places: List,
        jumps: List,
        steps: List,
    ) -> None:
        short = self._list(gaps, gap_bytes)
        indices = scratch.take(torch.int64, len(short)).copy_(short)
        indices.index_copy_(0, self._list(jump_places), self._list(jumps)).cumsum_(0)
        self._memory.view(WORDS[word_bytes]).index_add_(0, indices, self._list(steps, word_bytes))

    def fill(self, scratch: Scratch, word_bytes: int, offsets: List, sources: List, starts: List) -> None:
        within, lists = self._list(offsets), (self._list(sources), self._list(starts))
        words = self._memory.view(WORDS[word_bytes])
        tiles = self._batch.lists.view(words.dtype).unfold(0, len(within), 1)
        indices, values = scratch.rows(len(lists[0]), (torch.int64, len(within)), (words.dtype, len(within)))
        for some_sources, some_starts in _runs(lists, len(values)):
            count = len(some_starts)
            torch.ops.aten.index.Tensor_out(tiles, [some_sources], out=values[:count])
            _scatter(words, (some_starts, within), values, indices)

    def pack(
        self,
        scratch: Scratch,
        source: tuple[int, Sequence[tuple[int, int]], List],
        narrows: bool,
        target: tuple[int, List, List],
    ) -> None:
        tiles, words = _tiles(self._space.arrays(), *source[:2]), self._memory.view(WORDS[target[0]])
        within, lists = self._list(target[1]), (self._list(source[2]), self._list(target[2]))
        narrowed = len(within) * words.itemsize // 2 if narrows else 0
        gathered, indices, narrow, is_nan = scratch.rows(
            len(lists[0]),
            (tiles.dtype, math.prod(tiles.shape[1:])),
            (torch.int64, len(within)),
            (torch.bfloat16, narrowed),
            (torch.bool, narrowed),
        )
        for some_sources, some_starts in _runs(lists, len(gathered)):
            count = len(some_starts)
            values = gathered[:count]
            torch.ops.aten.index.Tensor_out(tiles, [some_sources], out=values.view(count, *tiles.shape[1:]))
            if narrows:
                values = narrow[:count].copy_(values.view(torch.float32))
                values.view(torch.int16).masked_fill_(torch.ne(values, values, out=is_nan[:count]), BF16_NAN)
            _scatter(words, (some_starts, within), values.view(words.dtype), indices)


def _checksum(lists: torch.Tensor, room: torch.Tensor) -> torch.Tensor:
    """The wrapping sum of some bytes as words, which any flipped bit changes. It is the first of `room`."""
    whole = len(lists) // room.itemsize * room.itemsize
    room[1:].zero_().view(torch.uint8)[: len(lists) - whole].copy_(lists[whole:])
    return torch.sum(lists[:whole].view(torch.int64), 0, out=room[0]).add_(room[1])


def _tiles(memory: torch.Tensor, word_bytes: int, axes: Sequence[tuple[int, int]]) -> torch.Tensor:
    """Its row `i` is the tile that starts at word `i`."""
    counts, strides = zip(*axes, strict=True)
    words, last = memory.view(WORDS[word_bytes]), sum((count - 1) * stride for count, stride in axes)
    return words.as_strided((len(words) - last, *counts), (1, *strides))


def _scatter(
    words: torch.Tensor, places: tuple[torch.Tensor, torch.Tensor], values: torch.Tensor, room: torch.Tensor
) -> None:
    """Write a row of `values` for each tile. `places` has the tiles' starts, and the offsets within one."""
    starts, offsets = places
    indices = torch.add(starts[:, None], offsets, out=room[: len(starts)])
    words.index_copy_(0, indices.view(-1), values[: len(starts)].view(-1))


def _runs(lists: Sequence[torch.Tensor], length: int) -> Iterator[tuple[torch.Tensor, ...]]:
    return zip(*(torch.split(it, length) for it in lists), strict=True)
