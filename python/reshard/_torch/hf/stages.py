"""The small files of a model whose ranks have different layers, as the stages of a pipeline do."""

from __future__ import annotations

import json
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from reshard import InvalidArgument
from reshard._torch.peft.adapters import ALL_CONFIGS, LAYERS, OF_TENSORS, ONE_CONFIG, _computed_with
from reshard._torch.ranks.team import Call
from reshard._torch.tensors.state import Scan

from .precision import KeptInF32
from .pretrained import CONFIG

TIED = "tie_word_embeddings"
#: The files in which a rank describes its own layers.
OF_LAYERS = (ONE_CONFIG, ALL_CONFIGS, LAYERS, CONFIG)
#: PEFT replaces a word such as "all-linear" in these with the layers that it has found on its rank.
LISTS = ("target_modules", "target_parameters", "modules_to_save")


class Told(NamedTuple):
    """The first rank has the files, and any other may have layers that those must describe."""

    #: What the ranks have `described`.
    stages: list[dict[str, Any]]
    #: The names that the config's model keeps in f32.
    kept: set[str]


def tell(call: Call, scan: Scan | None, kept: KeptInF32, config: str | None, ranks: int) -> Told:
    """All ranks call it together. A source that yields has no scan yet."""

    def own() -> tuple[dict[str, Any], list[str]]:
        stage = {} if scan is None or ranks == 1 else described(scan.files(None))
        return stage, kept.names_in(config) if scan is None or scan.keyed_by is None else []

    told = call.distinct(own)
    return Told([it for it, _ in told if it], {name for _, names in told for name in names})


def described(files: Mapping[str, bytes | str]) -> dict[str, Any]:
    """What a rank tells the others of its files."""
    return {name: json.loads(files[name]) for name in OF_LAYERS if name in files}


def united(files: Mapping[str, bytes | str], stages: Sequence[Mapping[str, Any]]) -> dict[str, bytes | str]:
    """The first rank's files, with what any rank's have `described`."""
    found = described(files)
    for stage in stages:
        if ONE_CONFIG in stage:
            found[ONE_CONFIG] = _one_adapter(found.get(ONE_CONFIG, stage[ONE_CONFIG]), stage[ONE_CONFIG])
        for key, theirs in stage.get(ALL_CONFIGS, {}).items():
            configs = found.setdefault(ALL_CONFIGS, {})
            configs[key] = _one_adapter(configs.get(key, theirs), theirs)
        if LAYERS in stage:
            found[LAYERS] = stage[LAYERS] | found.get(LAYERS, {})
        if CONFIG in stage and CONFIG in found:
            _untie_alike(found[CONFIG], stage[CONFIG])
    own = described(files)
    return {**files, **{name: json.dumps(it, indent=2) for name, it in found.items() if it != own.get(name)}}


def _one_adapter(ours: dict[str, Any], theirs: dict[str, Any]) -> dict[str, Any]:
    both = dict(ours)
    for name in (it for it in LISTS if ours.get(it) != theirs.get(it)):
        if not (isinstance(ours.get(name), str) or isinstance(theirs.get(name), str)):
            both[name] = sorted({*(ours.get(name) or ()), *(theirs.get(name) or ())})
            theirs = theirs | {name: both[name]}
    first, second = (
        _computed_with(it, has_base=False) | {name: it.get(name) for name in OF_TENSORS}
        for it in (both, theirs)
    )
    for name in sorted(it for it in first | second if first.get(it) != second.get(it)):
        raise InvalidArgument(
            f"the ranks' adapters have {name}={first.get(name)!r} and {second.get(name)!r}, and a version "
            "has one config; make the adapter from the same on all ranks"
        )
    return both


def _untie_alike(ours: dict[str, Any], theirs: Mapping[str, Any]) -> None:
    """Only a pipeline's last stage knows the model's ties, and so that an adapter has undone them."""
    for name, value in theirs.items():
        if name == TIED and value is False:
            ours[name] = False
        elif isinstance(value, dict) and isinstance(ours.get(name), dict):
            _untie_alike(ours[name], value)
