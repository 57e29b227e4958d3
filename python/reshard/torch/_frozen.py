"""The parts of a model that a trainer declares frozen, and that its versions leave out.

Each is declared by a file's name. So a reader sees it in the layout, with no further read.
"""

from __future__ import annotations

import hashlib
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import torch
from torch.distributed.tensor import DTensor

from reshard import Info, InvalidArgument
from reshard._arguments import refuse
from reshard._files import FILE_PREFIX

from . import _names
from ._state import Entry, Found, Part, Scan

FILE_STEM = "frozen-part."
FILE_ENDING = ".txt"
NOTE = "The trainer declared this part of the model frozen, so these weights leave it out.\n"


class Frozen:
    """What a trainer has declared."""

    def __init__(self, parts: object) -> None:
        is_list = isinstance(parts, Collection) and not isinstance(parts, str)
        if not is_list or not all(_is_dotted_name(it) for it in parts):  # type: ignore[attr-defined]
            raise refuse("frozen", 'a list of modules\' names, such as ["model.visual"]', parts)
        self._parts: list[str] = sorted(set(parts))  # type: ignore[call-overload]
        #: The source's keys for the tensors that are left out.
        self._keys: set[str] = set()
        #: What the keys of the LoRA layers start with that are merged into those.
        self._merged: tuple[str, ...] = ()
        #: The digests of the buffers among those. A buffer changes without a gradient.
        self._buffers: dict[str, bytes] = {}

    def files(self) -> dict[str, bytes | str]:
        return {FILE_STEM + it + FILE_ENDING: NOTE for it in self._parts}

    def without(self, scan: Scan, entries: Mapping[str, Entry]) -> dict[str, Entry]:
        """The entries that aren't frozen."""
        frozen = {name for name in entries if is_within(name, self._parts)}
        keys = {at: scan.fingerprint[at][0] for name in frozen for at, _ in entries[name].locals}
        self._keys = set(keys.values())
        self._merged = tuple(
            key.partition("base_layer.")[0] for at, key in keys.items() if at in scan.computed
        )
        self.refuse_trained(scan)
        return {name: it for name, it in entries.items() if name not in frozen}

    def refuse_trained(self, scan: Scan, found: Found | None = None) -> None:
        """Readers would keep the old values of such a parameter."""
        if isinstance(found, Mapping):
            for key in (it for it in self._keys if it in found):
                _refuse_trained_value(key, found[key])
        if not self._keys or scan.keyed_by is None:
            return
        for name, parameter in scan.keyed_by.named_parameters(remove_duplicate=False):
            if parameter.requires_grad:
                key = _names.state_key(name)
                if key in self._keys or key.startswith(self._merged):
                    raise _trained(name)
        for name, buffer in scan.keyed_by.named_buffers(remove_duplicate=False):
            if (key := _names.state_key(name)) in self._keys and not buffer.is_meta:
                digest = _digest(buffer)
                if self._buffers.setdefault(key, digest) != digest:
                    raise InvalidArgument(
                        f"buffer {name!r} is declared frozen, but has changed since the Publisher was made; "
                        "keep its module in eval(), or take that out of `frozen`"
                    )

    def checked(self, items: Iterable[Any]) -> Iterable[Any]:
        """The same for what a source yields. It keeps no item while the next is made."""

        def check(item: Any) -> Any:
            match item:
                case (str(name), value) if is_within(name, self._parts):
                    _refuse_trained_value(name, value)
            return item

        return map(check, items)


def declared(info: Info) -> list[str]:
    """The parts that a version leaves out."""
    stem = FILE_PREFIX + FILE_STEM
    names = (it for it in getattr(info.tensors, "file_sizes", ()) if it.startswith(stem))
    return sorted(it.removeprefix(stem).removesuffix(FILE_ENDING) for it in names)


def is_within(name: str, parts: Collection[str]) -> bool:
    return any(name == it or name.startswith(f"{it}.") for it in parts)


def _digest(buffer: torch.Tensor) -> bytes:
    local = (buffer.to_local() if isinstance(buffer, DTensor) else buffer).detach()
    return hashlib.sha256(local.cpu().contiguous().view(-1).view(torch.uint8).numpy().data).digest()


def _refuse_trained_value(name: str, value: object) -> None:
    for it in value if isinstance(value, list | tuple) else [value]:
        if getattr(it.tensor if isinstance(it, Part) else it, "requires_grad", False):
            raise _trained(name)


def _trained(name: str) -> InvalidArgument:
    return InvalidArgument(
        f"parameter {name!r} is declared frozen, but requires a gradient; call "
        "requires_grad_(False) on its module, or take that out of `frozen`"
    )


def _is_dotted_name(part: object) -> bool:
    return isinstance(part, str) and all(part.split(".")) and "/" not in part
