"""The digests of a checkpoint whose files are on this host."""

from __future__ import annotations

import contextlib
import functools
import json
from collections.abc import Collection
from typing import Any, TypeAlias

import safetensors

from reshard._engines.forms import folder_of

from .digests import Digests, of_wholes

WEIGHTS = "model.safetensors"
#: A process has few bases, however many adapters it has.
CACHED_CHECKPOINTS = 4
#: A name that is neither a folder nor the hub's, or a file that is being written again, tells nothing.
UNREADABLE = (OSError, ValueError, LookupError, TypeError, RuntimeError, safetensors.SafetensorError)

#: Each file's path, and what changes whenever it is written: its inode, size and time of writing.
Files: TypeAlias = tuple[tuple[str, int, int, int], ...]


def files_of(checkpoint: str, revision: str | None) -> Files:
    """Those that `from_pretrained` takes. The folder may have others, of another variant or an adapter."""
    with contextlib.suppress(*UNREADABLE):
        folder, names = folder_of(checkpoint, revision), {WEIGHTS}
        if not (folder / WEIGHTS).exists():
            names = set(json.loads((folder / f"{WEIGHTS}.index.json").read_bytes())["weight_map"].values())
        found = ((str(folder / it), (folder / it).stat()) for it in sorted(names))
        return tuple((path, it.st_ino, it.st_size, it.st_mtime_ns) for path, it in found)
    return ()


def has_config(
    checkpoint: str, revision: str | None, base_config: bytes | str, free: Collection[str]
) -> bool:
    """Whether it computes as a base with this config, by the engines' rule, apart from what is `free`."""
    import transformers

    from reshard._engines.settings import Settings

    try:
        saved = json.loads((folder_of(checkpoint, revision) / "config.json").read_bytes())
        kinds = transformers.CONFIG_MAPPING
        kind = (
            kinds[saved["model_type"]] if saved.get("model_type") in kinds else transformers.PretrainedConfig
        )
        given = _with_values_of(json.loads(base_config), saved, free)
        Settings(kind.from_dict(saved), checkpoint, revision).check_base(
            json.dumps(given).encode(), checkpoint
        )
    except Exception:
        # Each class of config has checks of its own.
        return False
    return True


def _with_values_of(given: dict[str, Any], saved: dict[str, Any], names: Collection[str]) -> dict[str, Any]:
    """Either may have them in its part for text."""
    own = saved | (saved.get("text_config") or {})
    if isinstance(text := given.get("text_config"), dict):
        given = given | {"text_config": _with_values_of(text, own, names)}
    return given | {it: own[it] for it in names if it in given and it in own}


def digests_in(files: Files, rank: int = 0, ranks: int = 1) -> Digests:
    """Those of one rank's share of the tensors, or none if the files can't be read."""
    with contextlib.suppress(*UNREADABLE):
        return _read(files, rank, ranks)
    return {}


@functools.lru_cache(CACHED_CHECKPOINTS)
def _read(files: Files, rank: int, ranks: int) -> Digests:
    digests: Digests = {}
    for path, *_ in files:
        with safetensors.safe_open(path, "pt") as file:
            digests |= of_wholes((it, file.get_tensor(it)) for it in sorted(file.keys())[rank::ranks])
    return digests
