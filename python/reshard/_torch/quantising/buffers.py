"""One rank's quantised weights and scales, on the devices of its tensors.

Boxes that lie alike in their blocks are stacked and quantised together, so thousands of small experts take
few kernels. A block's scale, or a packed word, is published by the ranks that have its first element.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import torch

from reshard._torch.device.devices import make_ready
from reshard._torch.ranks.team import Call
from reshard._torch.tensors.boxes import Box, Cut, views
from reshard._torch.tensors.state import Entry, Local, Scan
from reshard._torch.tensors.values import values_of

from . import four_bits, kernels
from .cut_words import CutWords
from .kernels import Span
from .module_scales import ModuleScales
from .scheme import E4M3, INT4, NVFP4, Scheme
from .screen import Screen
from .weights import Totals

#: About this many elements are quantised at once, which takes up to 16 bytes of the device's memory for each.
BATCH_ELEMENTS = 1 << 23
#: On the host, larger temporaries would miss the cache, and each would be fresh pages from the kernel.
HOST_BATCH_ELEMENTS = 1 << 20


class _Tile(NamedTuple):
    """A box, or a run of its first axis if it is larger than a batch."""

    name: str
    #: Which of the name's local tensors it is in, which box of that, and from which index on.
    local: int
    box: int
    start: int
    offset: tuple[int, ...]


class _Kind(NamedTuple):
    """What the tiles of a batch have in common."""

    device: torch.device
    #: The dtype that the values are rounded to first.
    dtype: torch.dtype
    spans: tuple[Span, ...]
    is_straddled: bool
    #: How many codes of other boxes come before a row's own in its first word.
    before: int

    def size(self) -> tuple[int, ...]:
        return tuple(it.size for it in self.spans)

    def words(self, per_word: int) -> tuple[int, ...]:
        *rows, columns = self.size()
        return (*rows, -(-(self.before + columns) // per_word))

    def grid(self) -> tuple[int, ...]:
        return tuple(it.blocks for it in self.spans)


@dataclass(eq=False)
class _Batch:
    kind: _Kind
    tiles: list[_Tile]
    #: Views of the device's buffers, with a first axis for the tiles.
    weights: torch.Tensor = field(init=False)
    scales: torch.Tensor = field(init=False)
    #: For each tile, its module's scale in NVFP4, or its weight's shape in INT4.
    extras: torch.Tensor = field(init=False)
    #: In NVFP4, where each tile's module is among all.
    modules: torch.Tensor = field(init=False)
    #: If it is straddled, where each of its blocks is among the maxima that the ranks exchange.
    places: torch.Tensor = field(init=False)


class Buffers:
    """They keep no reference to the source's tensors between calls.

    Args:
        entries: Those to quantise.
        dtypes: What each is rounded to first, if anything.
    """

    def __init__(
        self,
        scheme: Scheme,
        totals: Totals,
        scan: Scan,
        entries: Mapping[str, Entry],
        dtypes: Mapping[str, torch.dtype | None],
    ) -> None:
        self._scheme, self._entries = scheme, dict(entries)
        self._forms = _forms(scan, entries, dtypes)
        #: The positions of the tensors that are published as they are, at least in part.
        self._plain: set[int] = set()
        counts = [math.prod(scheme.grid_of(it)) for it in totals.straddled.values()]
        self._exchanged = sum(counts)
        self._batches = list(self._batched(scan, totals, dtypes))
        devices = (it.kind.device for it in self._batches if it.kind.is_straddled)
        self._exchange_device = next(devices, torch.device("cpu"))
        #: By their devices, roles and dtypes.
        self._buffers: dict[tuple[torch.device, str, torch.dtype], torch.Tensor] = {}
        self._cut_words = CutWords(totals.cuts, scheme.codes.per_word)
        self._module_scales = ModuleScales(totals.modules) if totals.modules else None
        # A buffer made in inference mode could not be written outside it.
        with torch.inference_mode(False):
            self._allocate("weights", scheme.codes.dtype, lambda it: it.words(scheme.codes.per_word))
            self._allocate("scales", scheme.scale_dtype, _Kind.grid)
            self._prepare_four_bits()
            starts = dict(zip(totals.straddled, itertools.accumulate(counts, initial=0), strict=False))
            for batch in (it for it in self._batches if it.kind.is_straddled):
                places = [self._places(it, batch.kind.grid(), starts[it.name]) for it in batch.tiles]
                batch.places = torch.stack(places).to(self._exchange_device)

    def fits(
        self, scan: Scan, entries: Mapping[str, Entry], dtypes: Mapping[str, torch.dtype | None]
    ) -> bool:
        """Whether these are the boxes, dtypes and devices that it was made for."""
        return _forms(scan, entries, dtypes) == self._forms

    def extended(self, scan: Scan) -> Extended:
        return Extended(scan, self._buffers.values())

    def replaced(self, scan: Extended, entries: Mapping[str, Entry]) -> dict[str, Entry]:
        """The entries with quantised weights in place of the plain ones, each followed by its scales."""
        self._entries = {name: entries[name] for name in self._entries}
        self._plain = {at for name, it in entries.items() if name not in self._entries for at, _ in it.locals}
        positions = {key: at for at, key in enumerate(self._buffers, len(scan.plain.tensors))}
        found: dict[str, list[Local]] = {}

        def add(name: str, role: str, view: torch.Tensor, shape: tuple[int, ...], box: Box) -> None:
            if 0 not in box.size:
                position = positions[view.device, role, view.dtype]
                cut = Cut(shape, tuple(scan.tensors[position].shape), (box,))
                found.setdefault(name, []).append(Local(position, cut))

        scheme = self._scheme
        for batch in self._batches:
            for at, (tile, words, scales) in enumerate(
                zip(batch.tiles, batch.weights, batch.scales, strict=True)
            ):
                shape, names = self._shape(tile), scheme.names_of(tile.name)
                word = (*(1 for _ in shape[1:]), scheme.codes.per_word)
                add(names[0], "weights", words, scheme.words_of(shape), _own(words, tile.offset, word))
                add(
                    names[1],
                    "scales",
                    scales,
                    scheme.grid_of(shape),
                    _own(scales, tile.offset, scheme.block_of(shape)),
                )
                if scheme.codes.extra is not None and not any(tile.offset):
                    add(names[2], "extras", extra := batch.extras[at], tuple(extra.shape), _box(extra, (0,)))
        result = {}
        for name, entry in entries.items():
            if name not in self._entries:
                result[name] = entry
                continue
            result |= {it: Entry(tuple(found[it]), it) for it in scheme.names_of(name) if it in found}
        return result

    @torch.no_grad()
    def quantise(self, scan: Extended, call: Call, screen: Screen | None) -> None:
        """Bring the buffers up to date.

        It takes an all-reduce in NVFP4 or if any rank has only part of a block, and another for a cut word.
        """
        waiting: list[tuple[_Batch, list[torch.Tensor]]] = []
        begin = functools.partial(self._begin, scan, screen, waiting)
        if not (self._exchanged or self._module_scales):
            begin()
            return
        finish = functools.partial(self._finish, waiting, call.maximum(begin))
        if self._cut_words:
            self._cut_words.complete(call.maximum(finish))
        else:
            finish()

    def _begin(
        self, scan: Extended, screen: Screen | None, waiting: list[tuple[_Batch, list[torch.Tensor]]]
    ) -> torch.Tensor:
        """Do all that needs no other rank. It gives this rank's maxima for the batches left `waiting`."""
        make_ready(scan.plain.tensors)
        maxima = torch.zeros(self._exchanged, dtype=torch.int32, device=self._exchange_device)
        of_modules = []
        for batch, tiles in self._filled(scan):
            own = kernels.maxima_of(blocks := _blocks(batch, tiles))
            if screen is not None:
                screen.add((it.name for it in batch.tiles), own)
            if batch.kind.is_straddled:
                maxima.scatter_reduce_(0, batch.places.flatten(), own.flatten().to(maxima.device), "amax")
            if self._module_scales:
                of_modules.append((batch.modules, own.flatten(1).amax(1)))
            if batch.kind.is_straddled or self._module_scales:
                waiting.append((batch, tiles))
            else:
                self._write(batch, blocks, own)
        if screen is not None:
            screen.check()
        return (
            torch.cat([maxima.cpu(), self._module_scales.own(of_modules)]) if self._module_scales else maxima
        )

    def _finish(
        self, waiting: list[tuple[_Batch, list[torch.Tensor]]], exchanged: torch.Tensor
    ) -> torch.Tensor:
        """Write the rest, given all ranks' maxima. It gives this rank's codes of the words that are cut."""
        maxima = exchanged[: self._exchanged].to(self._exchange_device)
        scales = self._module_scales.agree(exchanged[self._exchanged :]) if self._module_scales else None
        for batch, tiles in waiting:
            blocks = _blocks(batch, tiles)
            if scales is not None:
                batch.extras.copy_(scales[batch.modules, None])
            own = maxima[batch.places] if batch.kind.is_straddled else kernels.maxima_of(blocks)
            self._write(batch, blocks, own.to(batch.kind.device))
        return self._cut_words.own_codes()

    def _write(self, batch: _Batch, blocks: torch.Tensor, maxima: torch.Tensor) -> None:
        if (form := self._scheme.codes) == E4M3:
            scaled, scales = kernels.quantise(blocks, maxima, self._scheme)
            batch.weights.copy_(kernels.without_padding(scaled, *batch.kind.spans[-2:]))
        else:
            codes, scales = four_bits.quantise(blocks, maxima, form, batch.extras if form == NVFP4 else None)
            codes = kernels.without_padding(codes, *batch.kind.spans)
            batch.weights.copy_(four_bits.packed(codes, batch.kind.before, form.dtype))
        batch.scales.copy_(scales)

    def _prepare_four_bits(self) -> None:
        if self._scheme.codes == INT4:
            self._allocate("extras", torch.int64, lambda _: (2,))
            for batch in self._batches:
                batch.extras.copy_(torch.tensor([self._shape(it) for it in batch.tiles], device="cpu"))
        if self._module_scales:
            self._allocate("extras", torch.float32, lambda _: (1,))
            for batch in self._batches:
                batch.modules = self._module_scales.places([it.name for it in batch.tiles])
        for batch in (it for it in self._batches if it.kind.is_straddled):
            for tile, words in zip(batch.tiles, batch.weights, strict=True):
                self._cut_words.add(tile.name, tile.offset, batch.kind.spans[-1].size, words)

    def _filled(self, scan: Extended) -> Iterator[tuple[_Batch, list[torch.Tensor]]]:
        """Each batch with its tiles' values, as soon as it has all. A merged weight can then be freed."""
        wanted: dict[int, dict[Cut, list[tuple[_Batch, int]]]] = {}
        for batch in self._batches:
            for at, tile in enumerate(batch.tiles):
                position, cut = self._entries[tile.name].locals[tile.local]
                wanted.setdefault(position, {}).setdefault(cut, []).append((batch, at))
        begun: dict[_Batch, dict[int, torch.Tensor]] = {}
        for position, values in scan.values(wanted.keys(), self._plain):
            for cut, places in wanted[position].items():
                boxes = views(values, cut)
                for batch, at in places:
                    tile, tiles = batch.tiles[at], begun.setdefault(batch, {})
                    tiles[at] = boxes[tile.box].narrow(0, tile.start, batch.kind.spans[0].size)
                    if len(tiles) == len(batch.tiles):
                        yield batch, [tiles[it] for it in sorted(begun.pop(batch))]

    def _batched(
        self, scan: Scan, totals: Totals, dtypes: Mapping[str, torch.dtype | None]
    ) -> Iterator[_Batch]:
        alike: dict[_Kind, list[_Tile]] = {}
        for name, entry in self._entries.items():
            for local, (position, cut) in enumerate(entry.locals):
                tensor, block = scan.tensors[position], self._scheme.block_of(cut.shape)
                for number, box in enumerate(cut.boxes):
                    for start, stop in _runs(box, block[0], _batch_elements(tensor.device)):
                        offset, size = (box.offset[0] + start, *box.offset[1:]), (stop - start, *box.size[1:])
                        spans = tuple(map(Span.of, offset, size, block))
                        dtype, before = dtypes[name] or tensor.dtype, offset[-1] % self._scheme.codes.per_word
                        kind = _Kind(tensor.device, dtype, spans, name in totals.straddled, before)
                        alike.setdefault(kind, []).append(_Tile(name, local, number, start, offset))
        for kind, tiles in alike.items():
            count = max(1, _batch_elements(kind.device) // math.prod(kind.size()))
            yield from (_Batch(kind, tiles[at : at + count]) for at in range(0, len(tiles), count))

    def _allocate(
        self, role: str, dtype: torch.dtype | None, shape_of: Callable[[_Kind], tuple[int, ...]]
    ) -> None:
        """With no `dtype`, each batch has that of its values."""
        alike: dict[tuple[torch.device, torch.dtype], dict[_Batch, tuple[int, ...]]] = {}
        for it in self._batches:
            alike.setdefault((it.kind.device, dtype or it.kind.dtype), {})[it] = (
                len(it.tiles),
                *shape_of(it.kind),
            )
        for (device, own), shapes in alike.items():
            counts = [math.prod(it) for it in shapes.values()]
            self._buffers[device, role, own] = buffer = torch.empty(sum(counts), dtype=own, device=device)
            for (batch, shape), part in zip(shapes.items(), torch.split(buffer, counts), strict=True):
                setattr(batch, role, part.view(shape))

    def _shape(self, tile: _Tile) -> tuple[int, ...]:
        return self._entries[tile.name].locals[0].cut.shape

    def _places(self, tile: _Tile, counts: Sequence[int], first: int) -> torch.Tensor:
        shape, places = self._shape(tile), torch.zeros((), dtype=torch.int64, device="cpu")
        axes = zip(
            tile.offset, self._scheme.block_of(shape), counts, self._scheme.grid_of(shape), strict=True
        )
        for start, step, count, length in axes:
            places = places[..., None] * length + torch.arange(count, device="cpu") + start // step
        return places + first


class Extended(Scan):
    """A scan that also has the buffers among its tensors."""

    def __init__(self, plain: Scan, buffers: Iterable[torch.Tensor]) -> None:
        vars(self).update(vars(plain))
        self.plain, self.tensors, self.fingerprint = plain, [*plain.tensors], [*plain.fingerprint]
        self._kept: list[tuple[int, torch.Tensor]] = []
        for buffer in buffers:
            self._add("the quantised weights", buffer, None)

    def values(self, positions: Collection[int], kept: Collection[int]) -> Iterator[tuple[int, torch.Tensor]]:
        """Those of some tensors. Merging is slow, so it saves those at `kept` for `compute`."""
        for position, values in self.plain.compute():
            if position in positions:
                yield position, values
            if position in kept:
                self._kept.append((position, values))
        for position in (it for it in positions if it not in self.computed):
            yield position, values_of(self.fingerprint[position][0], self.tensors[position])

    def compute(self) -> Iterable[tuple[int, torch.Tensor]]:
        return self._kept


def _forms(
    scan: Scan, entries: Mapping[str, Entry], dtypes: Mapping[str, torch.dtype | None]
) -> list[object]:
    return [
        (name, cut, dtypes[name] or scan.tensors[at].dtype, scan.tensors[at].device)
        for name, entry in entries.items()
        for at, cut in entry.locals
    ]


def _blocks(batch: _Batch, tiles: list[torch.Tensor]) -> torch.Tensor:
    stacked = torch.stack(tiles) if len(tiles) > 1 else tiles[0][None]
    return kernels.in_blocks(stacked.to(batch.kind.dtype), *batch.kind.spans[-2:])


def _batch_elements(device: torch.device) -> int:
    return HOST_BATCH_ELEMENTS if device.type == "cpu" else BATCH_ELEMENTS


def _runs(box: Box, step: int, elements: int) -> Iterator[tuple[int, int]]:
    """Runs of a box's first axis that fit a batch, and meet only where blocks do."""
    length = max(1, elements // (step * math.prod(box.size[1:]))) * step
    return itertools.pairwise([0, *range(length - box.offset[0] % step, box.size[0], length), box.size[0]])


def _own(view: torch.Tensor, offset: tuple[int, ...], steps: Sequence[int]) -> Box:
    """Those of a tile's words or scales whose first element it has. Each stands for `steps` elements."""
    axes = list(zip(offset, steps, strict=True))
    own = view[tuple(slice(int(start % step > 0), None) for start, step in axes)]
    return _box(own, tuple(-(-start // step) for start, step in axes))


def _box(view: torch.Tensor, offset: tuple[int, ...]) -> Box:
    """A view of a flat buffer, as a box of it."""
    return Box(offset, (int(view.storage_offset()),), tuple(view.shape), tuple((it,) for it in view.stride()))
