"""The base model that an adapter's checkpoint leaves out. A worker has its own, which must be the same."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from typing import Any
from weakref import WeakKeyDictionary

from torch.nn import Module

from reshard import InvalidArgument
from reshard._torch.device.devices import make_ready
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.bare import Bare, inside_torch_wrapper
from reshard._torch.tensors.boxes import views
from reshard._torch.tensors.state import Scan
from reshard._torch.tensors.values import values_of

from .digests import BASE_DIGESTS, Parts, differing, digest_of, joined, parsed

ADVICE = 'freeze it, list its module in modules_to_save, or use names="module" or merge_lora=True'

#: The first digests of each model that has been refused. A trainer makes a new Publisher after any failure.
_refused: WeakKeyDictionary[Module, Parts] = WeakKeyDictionary()


def trained_keys(model: Module) -> set[str]:
    """The keys of what a step of training changes. A state dict's own tensors may have been detached."""
    keys: set[str] = set()
    for path, module in model.named_modules(remove_duplicate=False):
        for name, parameter in module._parameters.items():
            if parameter is not None and parameter.requires_grad:
                # One of FSDP1's flat parameters stands for several.
                keys.update(_names.state_key(f"{path}.{it}") for it in getattr(parameter, "_fqns", [name]))
        if module.training and vars(module).get("track_running_stats"):
            keys.update(_names.key_prefix(path) + it for it in module._buffers)
    return keys


def without_adapters(scan: Scan, published: Collection[int]) -> tuple[Module, dict[str, str]]:
    """The base model, and by their keys in the scan, its own keys for the tensors that a worker must have."""
    assert scan.live is not None
    bare, keys = (
        Bare(scan.live, _inside, without=["_hf_peft_config_loaded"]),
        [it[0] for it in scan.fingerprint],
    )
    # A state dict may have a copy of a tied parameter for each of its names, as FSDP1's does.
    held = {_names.state_key(key): id(it) for key, it in scan.live.named_parameters(remove_duplicate=False)}
    parameters = {held[keys[at]] for at in published if keys[at] in held}
    addresses = {scan.fingerprint[at][2] for at in published}
    # The adapter replaces such a module, which may be a head that each process has drawn at random.
    replaced = tuple(
        _names.key_prefix(path)
        for path, it in bare.wrappers.items()
        if any(name in it._modules.get("modules_to_save", ()) for name in scan.adapters)  # type: ignore[operator]
    )
    return bare.module, {
        key: own
        for key, _, address, *_ in scan.fingerprint
        if address not in addresses and held.get(key) not in parameters and not key.startswith(replaced)
        if (own := bare.key(key))
    }


def _inside(module: Any) -> str | None:
    from peft import PeftModel
    from peft.tuners import AdaptionPromptModel
    from peft.tuners.tuners_utils import BaseTuner, BaseTunerLayer
    from peft.utils.other import AuxiliaryTrainingWrapper, TrainableTokensWrapper

    children = {
        PeftModel: "base_model",
        BaseTuner | AdaptionPromptModel: "model",
        BaseTunerLayer: "base_layer",
        TrainableTokensWrapper: "token_adapter",
        AuxiliaryTrainingWrapper: "original_module",
    }
    return next(
        (it for kind, it in children.items() if isinstance(module, kind)), inside_torch_wrapper(module)
    )


def parts_of(scan: Scan, last: Parts) -> Parts:
    """One pass over this rank's base. Nothing else shows a write through `.data`, as PEFT's merging is."""
    base = scan.base()
    make_ready(scan.tensors[at] for locals_ in base.values() for at, _ in locals_)
    parts: Parts = {}
    for name, locals_ in base.items():
        for at, cut in (it for it in locals_ if it.cut.boxes):
            for box, view in zip(cut.boxes, views(values_of(name, scan.tensors[at]), cut), strict=True):
                place = name, box.offset, box.size
                parts[place] = digest_of(view, box.offset, cut.shape, last.get(place))
    return parts


class TrainersBase:
    """One rank's part of the base that a publisher's versions name.

    It goes on from one that has refused the same model, unless it `starts_anew`.
    """

    def __init__(self, scan: Scan, *, starts_anew: bool, is_trusted: bool) -> None:
        assert scan.live is not None
        refused = _refused.pop(scan.live, {})
        self.parts: Parts = {} if starts_anew else refused
        self.is_trusted = False
        self.follow(scan, may_fold=True)
        self.is_trusted = is_trusted

    def follow(self, scan: Scan, *, may_fold: bool) -> bool:
        """Tell whether the base has changed. Only the adapted weights may, and only if it `may_fold`."""
        if self.is_trusted or (parts := parts_of(scan, self.parts)) == self.parts:
            return False
        assert scan.live is not None
        base, folded = scan.base(), None
        for place in (it for it, last in self.parts.items() if it in parts and not last.matches(parts[it])):
            keys = [scan.key(at) for at, _ in base[place[0]]]
            if folded := next((it for it in keys if ".base_layer." in it), None):
                continue
            _refused[scan.live] = self.parts
            raise InvalidArgument(
                f"tensor {keys[0]!r} has changed since a Publisher first saw it, but the adapter's "
                f"checkpoint leaves it out; {ADVICE}. If workers have the new base, give relaunch=True"
            )
        if not may_fold:
            raise InvalidArgument(
                f"{folded or 'a tensor'!r} of the adapter's base has changed since the ranks agreed on its "
                "digest; make a new Publisher on every rank. If only merging and unmerging has rounded it, "
                "use merge_lora=True or trust_base=True",
                code="tensors_changed",
            )
        self.parts = parts
        return True


class WorkersBase:
    """One rank's part of a target's base, against the one that a version names."""

    def __init__(self) -> None:
        #: What this rank gives to `check`, or None if it has no base to compare.
        self.parts: Parts | None = None
        self._named: bytes | None = None
        self._passed: tuple[bytes, list[Parts]] | None = None

    def look(self, scan: Scan, named: bytes | None) -> None:
        """`named` is the version's file."""
        self._named, self.parts = named, parts_of(scan, self.parts or {})

    def check(self, of_ranks: Sequence[Parts], version: int) -> None:
        if self.parts is None or (self._named, list(of_ranks)) == self._passed:
            return
        if self._named is None:
            raise InvalidArgument(
                f"the adapter of version {version} doesn't name its base model, since it has no "
                f'{BASE_DIGESTS}; publish it with a Publisher and names="checkpoint", or give strict=False '
                "if the target has the trainer's base"
            )
        if names := differing(joined(of_ranks), parsed(self._named, f"version {version}")):
            raise InvalidArgument(
                f"the adapter of version {version} was trained on another base model, {listed(names)}; load "
                "that base first, list what training changes in modules_to_save, or give strict=False if the "
                "bases are meant to differ, as when only one is quantised"
            )
        self._passed = self._named, list(of_ranks)


def listed(names: Iterable[str]) -> str:
    first, *others = names
    return f"which differs in {first!r}" + (f" and {len(others)} more tensors" if others else "")
