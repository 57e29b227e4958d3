"""Which of a version's names stand for a checkpoint's, where the two put their layers under other prefixes.

vLLM takes `model.layers.0` as well as `model.language_model.layers.0`, and each of its models maps them in
its own way. So stacks of layers are paired by the tensors that they have.
"""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Mapping
from typing import TypeVar

Form = TypeVar("Form")

#: A stack's prefix, and the rest of a name from the layer's number on.
IN_A_STACK = re.compile(r"(.*?\.)(\d+\..*)")


def renamed(known: Mapping[str, Form], version: Mapping[str, Form]) -> dict[str, Form]:
    """`known` with the version's prefixes. A stack that has no counterpart keeps its own."""
    ours, theirs = _stacks(known), _stacks(version)
    candidates = []
    for old in ours.keys() - theirs.keys():
        for new in theirs.keys() - ours.keys():
            shared = ours[old].keys() & theirs[new].keys()
            if 2 * len(shared) > min(len(ours[old]), len(theirs[new])):
                alike = sum(ours[old][it] == theirs[new][it] for it in shared)
                words = set(old.split(".")) & set(new.split("."))
                candidates.append((alike, len(shared), len(words), old, new))
    result, paired = dict(known), set[str]()
    for *_, old, new in sorted(candidates, reverse=True):
        if paired.isdisjoint((old, new)):
            paired.update((old, new))
            result.update({new + rest: result.pop(old + rest) for rest in ours[old]})
    return result


def _stacks(forms: Mapping[str, Form]) -> dict[str, dict[str, Form]]:
    stacks: dict[str, dict[str, Form]] = defaultdict(dict)
    for name, form in forms.items():
        if parts := IN_A_STACK.fullmatch(name):
            stacks[parts[1]][parts[2]] = form
    return stacks
