"""The differences from a trainer that an engine's operator has allowed, each by its name and value."""

from __future__ import annotations

import os
import shlex
from collections.abc import Mapping

import reshard

#: It has words such as `gain=3`, with spaces between them.
VARIABLE = "RESHARD_ALLOW"


def is_allowed(word: str) -> bool:
    return word in os.environ.get(VARIABLE, "").split()


def refuse_unless_allowed(differences: Mapping[str, str], problem: str, advice: str) -> None:
    """`differences` has the word that allows each, with its description."""
    allowed = os.environ.get(VARIABLE, "").split()
    escaped = {word.replace(" ", r"\u0020"): it for word, it in differences.items()}
    if refused := {word: it for word, it in escaped.items() if word not in allowed}:
        raise reshard.InvalidArgument(
            f"{problem}: {'; '.join(refused.values())}. To mend that, {advice}. If the engine is meant to "
            f"serve it all the same, start it with {VARIABLE}={shlex.quote(' '.join([*allowed, *refused]))}"
        )


def refuse_outside_cache(name: str, advice: str) -> None:
    """Its operator may know that it serves one replica alone, and that a load empties it."""
    problem = "this engine takes no version"
    detail = (
        f"the keys in {name} name no version, and another replica may fill it or a load may fail to empty "
        "it, so answers could come from other weights"
    )
    refuse_unless_allowed({f"cache={name}": detail}, problem, advice)
