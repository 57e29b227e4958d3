"""Matching a target's keys with a version's tensors."""

from __future__ import annotations

from collections.abc import Collection, Hashable, Mapping, Sequence
from typing import NamedTuple

import torch

from reshard import Info, InvalidArgument
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.bare import unwrapped
from reshard._torch.tensors.frozen import declared, is_within
from reshard._torch.tensors.state import Entry, Scan, stem

from . import pretrained as _pretrained

#: How many keys of each kind a message lists.
MAX_LISTED_KEYS = 20
#: What PEFT puts into the names of the model that it wraps.
PEFT_MARKS = ("base_model.model.", ".base_layer.")


class KeyMismatch(InvalidArgument, RuntimeError):
    """A subscriber's keys aren't the version's. No tensor has changed.

    Attributes:
        missing_keys: In the target, but not in the version.
        unexpected_keys: In the version, but not in the target.
    """

    missing_keys: Sequence[str] = ()
    unexpected_keys: Sequence[str] = ()


class Keys(NamedTuple):
    """What to read for a target, and the keys that one side lacks."""

    #: By the names in the version.
    read: dict[str, Entry]
    #: Names in `read` that are stored apart from another, although the target ties them: {name: other}.
    ties: dict[str, str]
    #: The keys of the target's state dict that get values.
    filled: set[str]
    missing: list[str]
    unexpected: list[str]
    #: The keys of the target's tensors that the version leaves out as frozen.
    kept: frozenset[str]


def pair(keys: Collection[str], module: torch.nn.Module | None, stored: Collection[str]) -> dict[str, str]:
    """The stored name of each key that has one, under the spelling of both sides that pairs the most."""
    if module is None and all(key in stored for key in keys):
        return _names.as_given(keys)
    ours = _names.guesses(keys) if module is None else [_names.unwrapped(keys, module), _names.as_given(keys)]
    best: dict[str, str] = {}
    if all(name in stored for name in ours[0].values()) and module is not None:
        return ours[0]
    # Whoever chose the keys by hand means exactly the tensors of those names.
    for theirs in [_names.as_given(stored)] if module is None else _names.guesses(stored):
        by_spelling = {spelled: name for name, spelled in theirs.items()}
        for spelling in ours:
            pairs = {key: by_spelling[it] for key, it in spelling.items() if it in by_spelling}
            best = max(best, pairs, key=len)
    return best


def match(scan: Scan, entries: Mapping[str, Entry], info: Info | None, offered: Mapping[str, str]) -> Keys:
    """Without a version yet, it expects the target's own keys, tied as they are in the target.

    `offered` has the stored names of those entries that are read only in case a load hook takes them.
    """
    if info is not None:
        entries = _with_declared_ties(scan, entries, info)
    own = _names.unwrapped([key for key in entries if key not in offered], scan.module)
    stored = dict.fromkeys(own.values() if info is None else info.tensors)
    names = own if info is None else pair(own, scan.module, stored)
    for spelling in scan.other_spellings(own) if len(names) < len(own) else ():
        names = max(names, {key: it for key, it in spelling.items() if it in stored}, key=len)
    read: dict[str, Entry] = {}
    ties: dict[str, str] = {}
    by_memory: dict[Hashable, str] = {}
    for key, name in {**names, **offered}.items():
        first = by_memory.setdefault(entries[key].memory, name)
        if first == name:
            read[name] = entries[key]
            if (transpose := by_memory.get(entries[key].transposed_memory(), name)) != name:
                ties[name] = transpose
        elif info is not None and _tensor_of(info, name) != _tensor_of(info, first):
            read[name], ties[name] = entries[key], first
    filled = {key for key, entry in entries.items() if entry.memory in by_memory}
    paired = set(names.values())
    missing = [name for key, name in own.items() if key not in filled]
    # Under a checkpoint's names, several entries may make up one tensor of the state dict.
    written = {local.position: key for key in filled for local in entries[key].locals}
    for position, _ in (local for key in own if key not in filled for local in entries[key].locals):
        if position in written:
            raise _partly_filled(scan.fingerprint[position][0], written[position], missing)
    filled = {key for key in filled if not entries[key].locals} | {scan.fingerprint[at][0] for at in written}
    unexpected = [name for name in stored if name not in paired]
    if scan.live is not None:
        allowed = scan.may_lack(missing) | _pretrained.passed_over(unwrapped(scan.live), unexpected)
        missing, unexpected = ([it for it in keys if it not in allowed] for keys in (missing, unexpected))
    kept: frozenset[str] = frozenset()
    if missing and info is not None and (frozen := declared(info)):
        missing = [it for it in missing if not is_within(it, frozen)]
        left_out = (entries[key] for key, name in own.items() if is_within(name, frozen))
        places = {local.position for entry in left_out for local in entry.locals} - written.keys()
        kept = frozenset(scan.fingerprint[at][0] for at in places)
    return Keys(read, ties, filled, missing, unexpected, kept)


def _with_declared_ties(scan: Scan, entries: Mapping[str, Entry], info: Info) -> Mapping[str, Entry]:
    """A pipeline stage or a tensor-parallel layer may have its own copy of a tensor that the config ties."""
    joined = dict(entries)
    for key, to in scan.declared_ties().items():
        if key in joined and key not in info.tensors and to in info.tensors:
            copy, original = joined.pop(key), joined.get(to, Entry((), to))
            if copy.memory != original.memory:
                joined[to] = scan.entry(to, original.locals + copy.locals)
    return joined


def _partly_filled(key: str, present: str, missing: Sequence[str]) -> KeyMismatch:
    error = KeyMismatch(
        f"the version has only some of the tensors that make up the target's {key!r}, such as {present!r}; "
        f"it lacks {_listed(missing)}"
    )
    error.missing_keys = list(missing)
    return error


def _tensor_of(info: Info, name: str) -> str:
    return info.tensors[name].alias_of or name


def check(
    model: str, version: int, missing: Sequence[str], unexpected: Sequence[str], *, strict: bool, reads: bool
) -> None:
    """Raise `KeyMismatch`, in the words of load_state_dict, unless the caller can have meant the difference.

    `reads` says whether any rank has a tensor to read.
    """
    if not (missing or unexpected):
        return
    if repacked := set(map(stem, missing)).intersection(map(stem, unexpected)):
        problem = f"has {min(repacked)!r} quantised another way than the target; quantise both sides alike"
    elif not reads:
        problem = f"has none of the target's keys, so nothing would be loaded; {_advice(missing, unexpected)}"
    elif not strict:
        return
    elif missing and unexpected:
        problem = f"doesn't have the target's keys; {_advice(missing, unexpected)}"
    else:
        problem = "doesn't have the target's keys; to load only those that both have, pass strict=False"
    lines = [
        f"\n\t{kind} key(s) in state_dict: {_listed(keys)}."
        for kind, keys in (("Missing", missing), ("Unexpected", unexpected))
        if keys
    ]
    error = KeyMismatch(f"version {version} of model {model!r} {problem}:{''.join(lines)}")
    error.missing_keys, error.unexpected_keys = list(missing), list(unexpected)
    raise error


def _advice(missing: Sequence[str], unexpected: Sequence[str]) -> str:
    ours, theirs = (any(mark in key for key in keys for mark in PEFT_MARKS) for keys in (missing, unexpected))
    if ours != theirs:
        return (
            "only one side is a PEFT model, so wrap both alike, or publish the merged model that "
            "merge_and_unload() returns to a plain one"
        )
    return "rename the keys with a function as the source or the target"


def _listed(keys: Sequence[str]) -> str:
    more = f" and {len(keys) - MAX_LISTED_KEYS} more" if len(keys) > MAX_LISTED_KEYS else ""
    return ", ".join(map(repr, keys[:MAX_LISTED_KEYS])) + more
