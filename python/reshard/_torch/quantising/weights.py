"""Which of a rank's tensors are quantised, and what the ranks must know of each other's."""

from __future__ import annotations

import functools
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

from reshard import InvalidArgument
from reshard._torch.hf.pretrained import Family, has_configs
from reshard._torch.peft.adapters import Adapters
from reshard._torch.ranks.team import Call
from reshard._torch.tensors.boxes import Box
from reshard._torch.tensors.dtypes import CASTABLE
from reshard._torch.tensors.state import Entry, Scan

from .cut_words import Cuts, cuts_of, united
from .listing import other_names
from .loadable import (
    ONE_EXPERT,
    Origins,
    check_family,
    check_one_part,
    does_not_open,
    for_family,
    joined,
    loses_all_scales,
    misread,
    names_of_layers,
    unloadable,
)
from .loader import Loader, of_other_layers
from .module_scales import module_of
from .scheme import NEVER, NVFP4, Patterns, Scheme, is_matrix, layer_of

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
    loader: Loader = Loader()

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
    loader: Loader,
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
    origins, is_listed = loader.origins_in(scan, entries), functools.cache(scheme.lists())
    others = of_other_layers(scan.keyed_by) | loader.of_other_layers
    chosen = {
        name
        for name in scheme.chosen(matrices)
        if joined(layer_of(name)) not in held_back
        and others.isdisjoint(scan.key(at) for at, _ in entries[name].locals)
        # A config may call a layer what the model does, and the checkpoint's files otherwise.
        and not any(it.key in others or is_listed(layer_of(it.key)) for it in origins.get(name, ()))
    }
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
    ties = {layer_of(it) for it in {*scan.declared_ties(), *loader.tied} if it.endswith(".weight")}
    plain = sorted({*ties, *names_of_layers(scheme, origins, _plain(scan, entries, chosen))})
    loses_all = loses_all_scales(scheme, family)
    stacks = {name: matrices[name] for name in names if loses_all or len(matrices[name]) == 3}
    stacked = sorted(set(names_of_layers(scheme, origins, stacks)))
    modules = sorted({module_of(it) for it in names if scheme.codes == NVFP4})
    quantises = bool(names) or scheme.is_served
    layers, lost = _layers(origins, names), misread(scheme, origins, entries, chosen, loader)
    lost = sorted(names)[:1] if does_not_open(scheme, family) else lost
    return names, Totals(straddled, plain, quantises, stacks, stacked, layers, united(cuts), modules, lost)


def _plain(scan: Scan, entries: Mapping[str, Entry], chosen: set[str]) -> dict[str, tuple[int, ...]]:
    """A loader rounds a weight to FP8, with no scale, unless the config lists its layer."""
    return {
        name: shape
        for name, entry in entries.items()
        if name not in chosen
        and len(shape := entry.locals[0].cut.shape) > 1
        and all(scan.tensors[at].dtype in CASTABLE for at, _ in entry.locals)
    }


def agree_on_totals(
    call: Call,
    scheme: Scheme,
    scan: Scan,
    entries: Mapping[str, Entry],
    family: Family | None,
    config: str | None,
) -> Totals:
    """`family` is from the version's `config`, which the first rank may have. Its export must then load."""
    scheme = for_family(scheme, family)
    held_back: frozenset[str] = frozenset()
    loader = Loader()
    # An engine has shown what it loads.
    is_checked = family is not None and not scheme.is_served
    if family is not None and is_checked:
        call.agree(lambda: check_family(scheme, family.name, entries))
        loader = call.agree(lambda: Loader.of(config, scheme))[0]
        held_back = held_back.union(*call.distinct(lambda: unloadable(scheme, scan, entries, loader)))
    while True:
        sent = call.distinct(functools.partial(_own_totals, scheme, scan, entries, held_back, loader, family))
        plain = sorted({layer for it in sent for layer in it.plain})
        quantised = {layer for it in sent for layer in it.quantised}
        # To transformers, the name of a plain layer also stands for each whose name ends like it.
        listed = Patterns(plain if is_checked and not scheme.is_compressed else ())
        if not (caught := {joined(it) for it in quantised if it in listed} - held_back):
            break
        held_back |= caught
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
    stacks = {name: shape for it in sent for name, shape in it.stacks.items()}
    stacked = sorted({layer for it in sent for layer in it.stacked})
    if family is not None and is_checked:
        if family.has_towers and scheme.is_ours_to_choose:
            unsorted = call.distinct(lambda: _unsorted(scheme, scan, entries, held_back, loader))
            check_one_part(layer for it in unsorted for layer in it)
        plain = sorted({*plain, *other_names(scheme, family.name, plain, quantised)})
    cuts, modules = united(it.cuts for it in sent), sorted({name for it in sent for name in it.modules})
    lost = sorted({name for it in sent for name in it.misread})
    return Totals(straddled, plain, True, stacks, stacked, [], cuts, modules, lost, held_back, family, loader)


def _own_totals(*arguments: Any) -> Totals:
    return weights_of(*arguments)[1]


def _unsorted(
    scheme: Scheme, scan: Scan, entries: Mapping[str, Entry], held_back: Collection[str], loader: Loader
) -> list[str]:
    """This rank's quantised weights, unless a model has told the towers from the language model."""
    names = [] if has_configs(scan.keyed_by) else weights_of(scheme, scan, entries, held_back, loader)[0]
    return [] if all(map(loader.origins.of, names)) else names


def _layers(origins: Origins, names: list[str]) -> list[str]:
    keys = (key for name in names for key in (name, *(it.key for it in origins.get(name, ()))))
    return sorted({ONE_EXPERT.sub(r"\1", layer_of(it)) for it in keys})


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
