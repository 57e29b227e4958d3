"""Which of a rank's tensors are quantised, and what the ranks must know of each other's."""

from __future__ import annotations

import functools
import hashlib
import json
from collections.abc import Callable, Mapping
from typing import NamedTuple

import torch

from reshard import InvalidArgument, Shard
from reshard._files import FILE_PREFIX, file_shards

from .. import _names
from .._adapters import Adapters
from .._boxes import Box
from .._dtypes import CASTABLE
from .._state import Entry, Scan
from .._team import Call
from .scheme import Scheme, is_matrix, layer_of

CONFIG = "config.json"
#: A checkpoint leaves out a head that is tied, but its config must still say that the head is plain.
HEAD = "lm_head"


class Totals(NamedTuple):
    """The matrices of one rank, or of all."""

    #: The shapes of those that have a block which no one box covers. Only their maxima are exchanged.
    straddled: dict[str, tuple[int, ...]]
    #: The layers whose matrices stay plain.
    plain: list[str]
    quantises: bool
    #: The kinds of device that the straddled ones are on.
    devices: list[str]

    def in_config(self, scheme: Scheme, files: list[Shard]) -> list[Shard]:
        """The files, with a `quantization_config` in the model's config if that is among them."""
        return [self._config(scheme, it) if it.name == FILE_PREFIX + CONFIG else it for it in files]

    def _config(self, scheme: Scheme, file: Shard) -> Shard:
        added = {"quantization_config": scheme.without({HEAD, *self.plain})}
        try:
            config = json.loads(file.array.tobytes()) | added
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"quantize adds to {CONFIG}, which is no JSON object: {error}") from error
        return file_shards({CONFIG: json.dumps(config, indent=2) + "\n"})[0]


def weights_of(scheme: Scheme, scan: Scan, entries: Mapping[str, Entry]) -> tuple[list[str], Totals]:
    """The names that this rank quantises, and its share of the totals."""
    if Adapters(scan.live):
        raise InvalidArgument("quantize needs merge_lora=True for a model that has adapters")
    matrices = {
        name: shape
        for name, entry in entries.items()
        if is_matrix(name, shape := entry.locals[0].cut.shape)
        and all(scan.tensors[at].dtype in CASTABLE for at, _ in entry.locals)
    }
    chosen, others = scheme.chosen(matrices), _of_other_layers(scan.keyed_by)
    chosen -= {it for it in chosen if any(scan.fingerprint[at][0] in others for at, _ in entries[it].locals)}
    names, straddled = [it for it in matrices if it in chosen], {}
    for name in sorted(names):
        if name + scheme.suffix in entries:
            raise InvalidArgument(
                f"the source has {name + scheme.suffix!r}, which quantize would make itself"
            )
        shape = matrices[name]
        boxes = [
            _checked(name, box, cut.shape, shape) for _, cut in entries[name].locals for box in cut.boxes
        ]
        if not all(_covers_its_blocks(it, shape, scheme.block_of(shape)) for it in boxes):
            straddled[name] = shape
    plain = sorted({layer_of(name) for name in matrices.keys() - chosen})
    devices = sorted({scan.tensors[at].device.type for name in straddled for at, _ in entries[name].locals})
    return names, Totals(straddled, plain, bool(names) or scheme.is_served, devices)


def agree_on_totals(call: Call, rank: int, look: Callable[[], Totals]) -> Totals:
    """Most ranks have the same long lists, so only the first with each sends them."""
    own = functools.cache(look)
    digests = call.agree(lambda: hashlib.sha256(repr(own()).encode()).digest())
    sent = [it for it in call.agree(lambda: own() if digests.index(digests[rank]) == rank else None) if it]
    if not any(it.quantises for it in sent):
        raise InvalidArgument(
            "quantize found nothing to quantise: it takes the f32, bf16 and f16 matrices of linear layers "
            "and experts, whose names end in 'weight', unless the config leaves them out"
        )
    straddled: dict[str, tuple[int, ...]] = {}
    for name, shape in sorted(item for it in sent for item in it.straddled.items()):
        if straddled.setdefault(name, shape) != shape:
            raise InvalidArgument(f"the ranks give tensor {name!r} the shapes {straddled[name]} and {shape}")
    plain = sorted({layer for it in sent for layer in it.plain})
    return Totals(straddled, plain, True, sorted({kind for it in sent for kind in it.devices}))


def _of_other_layers(module: torch.nn.Module | None) -> set[str]:
    """The keys of the weights that no linear layer has, such as an embedding's. A dict doesn't tell."""
    return {
        f"{_names.key_prefix(path)}weight"
        for path, layer in (module.named_modules(remove_duplicate=False) if module is not None else ())
        if "weight" in layer._parameters and not any("Linear" in it.__name__ for it in type(layer).__mro__)
    }


def _checked(name: str, box: Box, declared: tuple[int, ...], shape: tuple[int, ...]) -> Box:
    axes = zip(box.offset, box.size, shape, strict=False)
    is_inside = all(0 <= start <= length - size for start, size, length in axes)
    if not (is_inside and declared == shape and len(box.offset) == len(box.size) == len(shape)):
        raise InvalidArgument(f"tensor {name!r} has a part of {box.size} at {box.offset}, outside {shape}")
    return box


def _covers_its_blocks(box: Box, shape: tuple[int, ...], block: tuple[int, ...]) -> bool:
    return all(
        start % step == 0 and (size % step == 0 or start + size == length)
        for start, size, length, step in zip(box.offset, box.size, shape, block, strict=True)
    )
