"""Which tied names a group of ranks may store as aliases."""

from __future__ import annotations

from collections.abc import Hashable, Mapping

from .team import Call


def agree_on_aliases(call: Call, memory: Mapping[str, Hashable]) -> dict[str, str]:
    """This rank's aliases, as {alias: tensor}. `memory` is equal for the names that are tied on this rank.

    A name is an alias only of a name that it is tied to on every rank that holds it.
    """
    groups: dict[Hashable, list[str]] = {}
    for name, where in memory.items():
        groups.setdefault(where, []).append(name)
    tied = [name for names in groups.values() if len(names) > 1 for name in names]
    tied_anywhere = dict.fromkeys(name for names in call.agree(lambda: tied) for name in names)
    if not tied_anywhere:
        return {}

    ours = {name: groups[memory[name]] for name in tied_anywhere if name in memory}
    partners: dict[str, list[str]] = {}
    for theirs in call.agree(lambda: ours):
        for name, group in theirs.items():
            partners[name] = [it for it in partners.get(name, group) if it in group]

    aliases: dict[str, str] = {}
    stored: set[str] = set()
    # A name that some rank holds alone must be stored, so the others can be its aliases.
    for name in sorted(tied_anywhere, key=lambda name: len(partners[name])):
        tensor = next((it for it in partners[name] if it in stored), None)
        if tensor is None:
            stored.add(name)
        elif name in memory:
            aliases[name] = tensor
    return aliases
