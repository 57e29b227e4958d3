"""Which of a rank's tensors are quantised, and what the ranks must know of each other's."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import torch

from reshard import InvalidArgument
from reshard._torch.hf.pretrained import Family, has_configs
from reshard._torch.peft.adapters import Adapters
from reshard._torch.ranks.team import Call
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.boxes import Box
from reshard._torch.tensors.dtypes import CASTABLE
from reshard._torch.tensors.state import Entry, Scan

from .cut_words import Cuts, cuts_of, united
from .listing import other_names
from .loadable import (
    ONE_EXPERT,
    check_family,
    check_one_part,
    for_family,
    joined,
    loses_all_scales,
    misread_in_four_bits,
    names_of_layers,
    unloadable,
)
from .module_scales import module_of
from .scheme import NEVER, NVFP4, Scheme, is_matrix, layer_of

#: A checkpoint leaves out a head that is tied, but its config must still say that the head is plain.
HEAD = "lm_head"


class Totals(NamedTuple):
    """The matrices of one rank, or of all."""

    #: The shapes of those that have a block which no one box covers. Only their maxima are exchanged.
    straddled: dict[str, tuple[int, ...]]
    #: The layers whose matrices stay plain.
    plain: list[str]
    quantises: bool
    #: The shapes of the quantised weights whose scales a loader would drop, and their layers.
    stacks: dict[str, tuple[int, ...]]
    stacked: list[str]
    #: One rank's layers that are quantised, as the checkpoint and the model call them. Experts count as one.
    quantised: list[str]
    #: The words of four bits that no one box covers.
    cuts: Cuts
    #: In NVFP4, the modules that have a scale.
    modules: list[str]
    #: Some tensors that transformers would misread in an export, which can't be written otherwise.
    misread: list[str]
    #: The layers that stay plain because some rank has found them `unloadable`.
    held_back: frozenset[str] = frozenset()
    #: It decides a preset's form.
    family: Family | None = None

    @property
    def is_collective(self) -> bool:
        """Whether the ranks exchange maxima at each publish."""
        return bool(self.straddled or self.modules)

    def first_beyond(self, agreed: Totals) -> str | None:
        """The name of something that this rank would exchange, and that has no place in what was `agreed`."""
        cuts = united([self.cuts, agreed.cuts]).items() - agreed.cuts.items()
        names = [name for name, _ in self.straddled.items() - agreed.straddled.items()]
        return min(
            [*names, *(name for (name, _), _ in cuts), *set(self.modules) - set(agreed.modules)], default=None
        )

    def config(self, scheme: Scheme) -> dict[str, Any]:
        """The `quantization_config` of the published model."""
        return scheme.without({HEAD, *self.plain})

    def for_export(self, scheme: Scheme) -> dict[str, Any]:
        """What an export must do about tensors that a loader would misread: dequantise them, or refuse."""
        if self.misread:
            return {"misread": self.misread[0]}
        if not self.stacks:
            return {}
        stacks = {
            name: {"scales": name + scheme.suffix, "block": (1, *scheme.block_of(shape)[-2:])}
            for name, shape in sorted(self.stacks.items())
        }
        rest = scheme.without({HEAD, *self.plain, *self.stacked})
        return {
            "stacks": stacks,
            "quantization_config": None if loses_all_scales(scheme, self.family) else rest,
        }


def weights_of(
    scheme: Scheme,
    scan: Scan,
    entries: Mapping[str, Entry],
    held_back: Collection[str],
    family: Family | None = None,
) -> tuple[list[str], Totals]:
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
    chosen -= {it for it in chosen if any(scan.key(at) in others for at, _ in entries[it].locals)}
    chosen = {it for it in chosen if joined(layer_of(it)) not in held_back}
    names, straddled = [it for it in matrices if it in chosen], {}
    cuts: list[Cuts] = []
    for name in sorted(names):
        if taken := next((it for it in scheme.names_of(name) if it != name and it in entries), None):
            raise InvalidArgument(f"the source has {taken!r}, which quantize would make itself")
        shape = matrices[name]
        boxes = [
            _checked(name, box, cut.shape, shape) for _, cut in entries[name].locals for box in cut.boxes
        ]
        if not all(_covers_its_blocks(it, shape, scheme.block_of(shape)) for it in boxes):
            straddled[name] = shape
            cuts += cuts_of(name, boxes, scheme.codes.per_word)
    plain = _plain_layers(scheme, scan, entries, chosen)
    loses_all = loses_all_scales(scheme, family)
    stacks = {name: matrices[name] for name in names if loses_all or len(matrices[name]) == 3}
    stacked = sorted(set(names_of_layers(scheme, scan, stacks))) if stacks else []
    modules = sorted({module_of(it) for it in names if scheme.codes == NVFP4})
    quantises = bool(names) or scheme.is_served
    layers, misread = _layers(scan, names), misread_in_four_bits(scheme, scan, entries, chosen)
    return names, Totals(straddled, plain, quantises, stacks, stacked, layers, united(cuts), modules, misread)


def _plain_layers(scheme: Scheme, scan: Scan, entries: Mapping[str, Entry], chosen: set[str]) -> list[str]:
    """A loader rounds a weight to FP8, with no scale, unless the config lists its layer."""
    plain = {
        name: shape
        for name, entry in entries.items()
        if name not in chosen
        and len(shape := entry.locals[0].cut.shape) > 1
        and all(scan.tensors[at].dtype in CASTABLE for at, _ in entry.locals)
    }
    return sorted(set(names_of_layers(scheme, scan, plain)))


def agree_on_totals(
    call: Call, scheme: Scheme, scan: Scan, entries: Mapping[str, Entry], family: Family | None
) -> Totals:
    """`family` is from the version's config, if it has one. Its export must then load."""
    scheme = for_family(scheme, family)
    held_back: frozenset[str] = frozenset()
    # An engine has shown what it loads.
    if family is not None and not scheme.is_served:
        call.agree(lambda: check_family(scheme, family.name, entries))
        held_back = held_back.union(*call.distinct(lambda: unloadable(scheme, scan, entries)))
    sent = call.distinct(lambda: weights_of(scheme, scan, entries, held_back, family)[1])
    if not any(it.quantises for it in sent):
        if misfit := min((it for it in held_back if not NEVER.search(it)), default=None):
            raise InvalidArgument(
                f"quantize found nothing to quantise, since loaders wouldn't take {misfit!r} or any other "
                "layer with scales; if the layers' sizes aren't multiples of the block's, use 'fp8-channel'"
            )
        raise InvalidArgument(
            "quantize found nothing to quantise: it takes the f32, bf16 and f16 matrices of linear layers "
            "and experts, whose names end in 'weight', unless the config leaves them out"
        )
    straddled: dict[str, tuple[int, ...]] = {}
    for name, shape in sorted(item for it in sent for item in it.straddled.items()):
        if straddled.setdefault(name, shape) != shape:
            raise InvalidArgument(f"the ranks give tensor {name!r} the shapes {straddled[name]} and {shape}")
    plain = sorted({layer for it in sent for layer in it.plain})
    stacks = {name: shape for it in sent for name, shape in it.stacks.items()}
    stacked = sorted({layer for it in sent for layer in it.stacked})
    if family is not None and scheme.is_ours_to_choose:
        quantised = {layer for it in sent for layer in it.quantised}
        if family.has_towers:
            unsorted = call.distinct(lambda: _unsorted(scheme, scan, entries, held_back))
            check_one_part(layer for it in unsorted for layer in it)
        plain = sorted({*plain, *other_names(scheme, family.name, plain, quantised)})
    cuts, modules = united(it.cuts for it in sent), sorted({name for it in sent for name in it.modules})
    misread = sorted({name for it in sent for name in it.misread})
    return Totals(straddled, plain, True, stacks, stacked, [], cuts, modules, misread, held_back, family)


def _unsorted(
    scheme: Scheme, scan: Scan, entries: Mapping[str, Entry], held_back: Collection[str]
) -> list[str]:
    """This rank's quantised weights, unless its source has told the towers from the language model."""
    return [] if has_configs(scan.keyed_by) else weights_of(scheme, scan, entries, held_back)[0]


def _layers(scan: Scan, names: list[str]) -> list[str]:
    origins = scan.origins()
    keys = (key for name in names for key in (name, *(it.key for it in origins.get(name, ()))))
    return sorted({ONE_EXPERT.sub(r"\1", layer_of(it)) for it in keys})


def _of_other_layers(module: torch.nn.Module | None) -> set[str]:
    """The keys of the weights that no linear layer has, such as an embedding's. A dict doesn't tell."""
    return {
        f"{_names.key_prefix(path)}weight"
        for path, layer in (module.named_modules(remove_duplicate=False) if module is not None else ())
        # FSDP1 may leave only a view of its flat parameter.
        if ("weight" in layer._parameters or "weight" in vars(layer)) and not _loads_as_linear(layer)
    }


def _loads_as_linear(layer: torch.nn.Module) -> bool:
    """For bitsandbytes, transformers puts a linear layer in place of a `Conv1D`, and notes the old class."""
    return any("Linear" in it.__name__ for it in getattr(layer, "source_cls", type(layer)).__mro__)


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
