"""The layers that a model of sentence-transformers keeps in folders. An engine loads them as it starts."""

from __future__ import annotations

import fnmatch
import json
from collections.abc import Iterable, Mapping
from pathlib import Path

from reshard._torch.hf.pretrained import hashes_of

from .allowances import refuse_unless_allowed

LIST = "modules.json"


def files_among(names: Iterable[str]) -> list[str]:
    """Those of a version's files that may be a module's, if it has the list."""
    found = [
        it
        for it in names
        if it == LIST or fnmatch.fnmatch(it, "*/config.json") or it.endswith(".safetensors")
    ]
    return found if LIST in found else []


def in_folder(folder: Path) -> dict[str, str]:
    """The hashes of a checkpoint's modules."""
    if not (folder / LIST).exists():
        return {}
    listed = (folder / LIST).read_bytes()
    paths = {
        it.relative_to(folder).as_posix(): it
        for start in _folders(listed)
        for it in (folder / start).rglob("*")
    }
    return _hashes(
        {name: paths[name].read_bytes() for name in files_among([LIST, *paths])[1:]} | {LIST: listed}
    )


def refuse_others(files: Mapping[str, bytes], ours: Mapping[str, str], version: int) -> None:
    """A version with no list leaves the engine's modules as they are, as a trainer of the rest does."""
    if LIST in files:
        theirs = _hashes(files)
        differences = {
            f"{name}={theirs.get(name, '')}": f"its {name} isn't that of the engine's checkpoint"
            for name in sorted({name for name, _ in theirs.items() ^ ours.items()})
        }
        refuse_unless_allowed(
            differences, f"version {version} is of another model", "start the engine from its export"
        )


def _folders(listed: bytes) -> tuple[str, ...]:
    try:
        modules = json.loads(listed)
        paths = {
            Path(it["path"]).as_posix()
            for it in (modules["modules"] if isinstance(modules, dict) else modules)
        }
    except (KeyError, TypeError, ValueError):
        # Another program may have a file of that name.
        return ()
    return tuple(f"{it}/" for it in paths - {"."})


def _hashes(files: Mapping[str, bytes]) -> dict[str, str]:
    """A config counts without its spacing."""
    folders = _folders(files[LIST])
    own = {name: it for name, it in files.items() if name.startswith(folders)}
    return hashes_of(
        {name: b"".join(it.split()) if name.endswith(".json") else it for name, it in own.items()}
    )
