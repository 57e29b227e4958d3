"""Scanning a module under other names than those of its state dict."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Collection, Hashable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, TypeAlias, cast

import torch

from reshard import InvalidArgument
from reshard._arguments import refuse
from reshard._torch.peft.base_model import ADVICE, trained_keys, without_adapters
from reshard._torch.tensors.bare import Bare, unwrapped
from reshard._torch.tensors.boxes import Cut
from reshard._torch.tensors.fsdp import at_rest
from reshard._torch.tensors.mapped import OwnNames
from reshard._torch.tensors.modules import persistent_buffers
from reshard._torch.tensors.origins import boxes_from, inputs_of
from reshard._torch.tensors.state import Entry, LastScan, Local, Origin, Scan, Scanner, stem
from reshard._torch.tensors.tracing import stand_in

from . import pretrained as _pretrained

if TYPE_CHECKING:
    from reshard._torch.peft.lora import Merge

Names: TypeAlias = Literal["module", "checkpoint"]


class _WithoutConfig(str):
    __slots__ = ()


#: The checkpoint's names without its config files, for a caller who has asked for neither.
WITHOUT_CONFIG = cast("Names", _WithoutConfig("checkpoint"))


class _Form(NamedTuple):
    """One of a bare model's tensors, and this rank's part in it."""

    key: str
    shape: tuple[int, ...]
    dtype: torch.dtype
    cut: Cut | None


#: For each name, the keys of the tensors that this rank has its elements in, and where.
_Plan: TypeAlias = dict[str, list[tuple[str, Cut]]]


def scanner(names: Names, *, publishes: bool, merge_lora: bool = False) -> Scanner:
    """What looks at a source or target for a caller who gave these arguments."""
    if names not in ("module", "checkpoint"):
        raise refuse("names", '"module" or "checkpoint"', names)
    if names == "module" and not merge_lora:
        return OwnNames(publishes)
    return _Naming(names == "checkpoint", publishes, merge_lora, names is not WITHOUT_CONFIG).scan


def saved_otherwise(module: torch.nn.Module) -> dict[str, list[str]]:
    """Each of a checkpoint's names, with the bare model's keys that it is made of.

    It is empty unless this is a model of transformers whose checkpoint has other names than it does.
    """
    if not _pretrained.is_without_adapter(unwrapped(module)):
        return {}
    model = Bare(at_rest(module)).module
    tensors = {**dict(model.named_parameters(remove_duplicate=False)), **persistent_buffers(model)}
    inputs = {key: stand_in(at, tuple(it.shape), it.dtype) for at, (key, it) in enumerate(tensors.items())}
    try:
        saved = _pretrained.saved_form(model, inputs)
    except InvalidArgument:
        return {}
    if saved.keys() <= tensors.keys():
        return {}
    keys = list(tensors)
    return {name: [keys[at] for at in sorted(inputs_of(it.origins))] for name, it in saved.items()}


class _Naming:
    def __init__(self, as_checkpoint: bool, publishes: bool, merge_lora: bool, has_config: bool) -> None:
        self.as_checkpoint, self.publishes, self._merge_lora = as_checkpoint, publishes, merge_lora
        self.has_config = as_checkpoint and has_config
        self.last = LastScan()
        #: The last plan, with what it was made for. Tensors that were only reloaded keep it.
        self._planned: tuple[tuple[list[_Form], tuple[str, ...]], _Plan] | None = None
        #: The same for the base of an adapter, and its last result with the scan's fingerprint and adapters.
        self.base_planned: tuple[list[_Form], _Plan] | None = None
        self.last_base: tuple[object, dict[str, list[Local]]] | None = None

    def scan(self, state: Mapping[str, Any], module: torch.nn.Module | None) -> Scan:
        if module is None:
            asked = "merge_lora=True" if self._merge_lora else 'names="checkpoint"'
            raise InvalidArgument(f"{asked} needs the model itself, since a dict doesn't say what it is from")
        if not self._merge_lora:
            return _RenamedScan(state, module, self, None)
        if "peft" not in sys.modules:
            raise InvalidArgument("merge_lora=True needs a model with LoRA layers, and this one has none")
        from reshard._torch.peft.lora import Merge

        merge = Merge(module, state)
        return _RenamedScan(
            {key: it for key, it in state.items() if merge.bare.key(key)}, module, self, merge
        )

    def plan(self, model: torch.nn.Module, forms: list[_Form]) -> _Plan:
        made_for = forms, _pretrained.active_adapters(model)
        if self._planned is None or self._planned[0] != made_for:
            self._planned = made_for, _plan(model, forms)
        return self._planned[1]


def _plan(model: torch.nn.Module, forms: list[_Form]) -> _Plan:
    inputs = {form.key: stand_in(number, form.shape, form.dtype) for number, form in enumerate(forms)}
    origins = [it.origins for it in inputs.values()]
    plan: _Plan = {}
    for name, saved in _pretrained.saved_form(model, inputs).items():
        plan[name] = []
        for number in sorted(inputs_of(saved.origins)):
            key, _, _, cut = forms[number]
            if cut is None:
                continue
            if saved.origins == origins[number]:
                plan[name].append((key, cut))
            elif boxes := [it for held in cut.boxes for it in boxes_from(saved.origins, number, held)]:
                plan[name].append((key, Cut(saved.origins.shape, cut.local_shape, tuple(boxes))))
    return plan


def _plan_of_base(model: torch.nn.Module, forms: list[_Form]) -> _Plan:
    """A base keeps its own names if it has no checkpoint that is just its tensors rearranged."""
    with contextlib.suppress(InvalidArgument):
        return _plan(model, forms)
    return {it.key: [(it.key, it.cut)] for it in forms if it.cut}


def _forms(own: Mapping[str, tuple[Entry, torch.Tensor]]) -> list[_Form]:
    return [
        _Form(key, tuple(given.shape), given.dtype, entry.locals[0].cut if entry.locals else None)
        for key, (entry, given) in own.items()
    ]


def _locals(plan: _Plan, own: Mapping[str, tuple[Entry, torch.Tensor]]) -> dict[str, list[Local]]:
    return {
        name: [Local(own[key][0].locals[0].position, cut) for key, cut in places]
        for name, places in plan.items()
    }


def _refuse_trained_base(
    own: Mapping[str, tuple[Entry, torch.Tensor]], plan: _Plan, adapters: Any, trained: Collection[str | None]
) -> None:
    """A worker would keep the old values of a base weight that is trained, and not saved with the adapter."""
    saved = {own[key][0].memory for places in plan.values() for key, _ in places}
    for key, (entry, _) in own.items():
        is_adapters = any(part in adapters for part in key.split("."))
        if key in trained and entry.locals and entry.memory not in saved and not is_adapters:
            raise InvalidArgument(
                f"tensor {key!r} requires a gradient, or is a statistic of a norm in training mode, but the "
                f"adapter's checkpoint leaves it out; {ADVICE}"
            )


class _RenamedScan(Scan):
    """It looks at the same tensors as any scan. Only its entries differ."""

    def __init__(
        self, state: Mapping[str, Any], live: torch.nn.Module, naming: _Naming, merge: Merge | None
    ) -> None:
        super().__init__(state, last=naming.last)
        self._state, self._live, self._naming, self.merge = state, live, naming, merge
        self.live, self.keyed_by = None if merge else live, live
        self._positions = {key: position for position, (key, *_) in enumerate(self.fingerprint)}
        if merge is None:
            self.adapters = _pretrained.active_adapters(unwrapped(live))
        else:
            self.computed = {self._positions[key] for key in merge.keys() & self._positions.keys()}

    def compute(self) -> Iterator[tuple[int, torch.Tensor]]:
        for key, values in self.merge.values() if self.merge else ():
            if key in self._positions:
                yield self._positions[key], values

    def entries(self) -> dict[str, Entry]:
        bare = self._bare()
        own = self._own_entries(bare)
        if not self._naming.as_checkpoint:
            return {key: entry for key, (entry, _) in own.items()}
        plan = self._plan(bare, own)
        if self.adapters and self._naming.publishes:
            trained = set(map(bare.key, trained_keys(self._live)))
            _refuse_trained_base(own, plan, bare.module.peft_config, trained)
        return {name: self.entry(name, it) for name, it in _locals(plan, own).items()}

    def origins(self) -> dict[str, list[Origin]]:
        if not self._naming.as_checkpoint:
            return {}
        own = self._own_entries(bare := self._bare())
        shared = _pretrained.ties_and_head(bare.module)
        upright = _pretrained.stacks_with_inputs_last(bare.module)
        return {
            name: [
                Origin(key, cut == own[key][0].locals[0].cut, key in shared, key in upright)
                for key, cut in places
            ]
            for name, places in self._plan(bare, own).items()
        }

    def _plan(self, bare: Bare, own: Mapping[str, tuple[Entry, torch.Tensor]]) -> _Plan:
        return self._naming.plan(bare.module, _forms(own))

    def base(self) -> dict[str, list[Local]]:
        naming, made_for = self._naming, (self.fingerprint, self.adapters)
        if naming.last_base is None or naming.last_base[0] != made_for:
            model, keys = without_adapters(
                self, {at for it in self.entries().values() for at, _ in it.locals}
            )
            own = {keys[key]: (it, self._state[key]) for key, it in super().entries().items() if key in keys}
            forms = _forms(own)
            if naming.base_planned is None or naming.base_planned[0] != forms:
                naming.base_planned = forms, _plan_of_base(model, forms)
            naming.last_base = made_for, _locals(naming.base_planned[1], own)
        return naming.last_base[1]

    def declared_ties(self) -> Mapping[str, str]:
        return _pretrained.ties(self._bare().module)

    def files(self, dtype: torch.dtype | None) -> dict[str, bytes | str]:
        if not self._naming.has_config:
            return {}
        return _pretrained.config_files(self._bare().module, dtype, self._adapted())

    def settings(self) -> object:
        return _pretrained.settings(self._live) if self._naming.has_config and not self.adapters else None

    def lone_adapter(self) -> Any:
        return _pretrained.active_config(unwrapped(self._live)) if self.adapters else None

    def other_spellings(self, names: Collection[str]) -> list[dict[str, str]]:
        return _pretrained.other_spellings(unwrapped(self._live), names)

    def may_lack(self, names: Collection[str]) -> set[str]:
        return _pretrained.not_missed(unwrapped(self._live), names)

    def _adapted(self) -> set[str]:
        """The bare model's keys whose values come from an adapter, and so are tied to no others."""
        if self.merge is None:
            return set()
        live = self.merge.keys() | {key for key in self._state if ".modules_to_save." in key}
        return {key for key in map(self.merge.bare.key, live) if key}

    def _bare(self) -> Bare:
        return self.merge.bare if self.merge else Bare(self._live)

    def _own_entries(self, bare: Bare) -> dict[str, tuple[Entry, torch.Tensor]]:
        """The entries by the bare model's keys, each with its tensor as it was given."""
        own: dict[str, tuple[Entry, torch.Tensor]] = {}
        memory: dict[str, Hashable] = {}
        for live_key, entry in super().entries().items():
            if stem(live_key) != live_key:
                raise InvalidArgument(
                    f'tensor {stem(live_key)!r} is quantised, so it has no plain form; use names="module"'
                )
            if (key := bare.key(live_key)) is not None:
                own[key] = entry, self._state[live_key]
                has_elements = any(local.cut.boxes for local in entry.locals)
                # An empty shard has no address, and all ranks must leave out the same keys.
                memory[key] = entry.memory if has_elements else id(self._state[live_key])
        # A target keeps all its names for a tied tensor, since a version may have any of them.
        if self._naming.as_checkpoint and self._naming.publishes:
            for key in _pretrained.left_out_for_ties(bare.module, memory, self._adapted()):
                del own[key]
        return own
