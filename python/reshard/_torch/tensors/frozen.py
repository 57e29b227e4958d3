"""The parts of a model that a trainer declares frozen, and that its source may therefore lack.

Each is declared by a file's name. So a reader sees it in the layout, with no further read. A part that the
source has is published like any other, so that no reader can keep other values than the trainer's.
"""

from __future__ import annotations

from collections.abc import Collection

from reshard import Info
from reshard._arguments import refuse
from reshard._files import FILE_PREFIX

FILE_STEM = "frozen-part."
FILE_ENDING = ".txt"
NOTE = "The trainer declared this part of the model frozen, so these weights may lack it.\n"


def declarations(parts: Collection[str]) -> dict[str, bytes | str]:
    """The files that declare these parts."""
    is_list = isinstance(parts, Collection) and not isinstance(parts, str)
    if not is_list or not all(_is_dotted_name(it) for it in parts):
        raise refuse("frozen", 'a list of modules\' names, such as ["model.visual"]', parts)
    return {FILE_STEM + it + FILE_ENDING: NOTE for it in sorted(parts)}


def declared(info: Info) -> list[str]:
    """The frozen parts of which a version has no tensor."""
    stem = FILE_PREFIX + FILE_STEM
    names = (it for it in getattr(info.tensors, "file_sizes", ()) if it.startswith(stem))
    parts = (it.removeprefix(stem).removesuffix(FILE_ENDING) for it in names)
    return sorted(it for it in parts if not any(is_within(name, [it]) for name in info.tensors))


def is_within(name: str, parts: Collection[str]) -> bool:
    return any(name == it or name.startswith(f"{it}.") for it in parts)


def _is_dotted_name(part: object) -> bool:
    return isinstance(part, str) and all(part.split(".")) and "/" not in part
