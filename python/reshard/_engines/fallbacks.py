"""The settings that a model's code looks for though its class of config may lack them.

Only that code knows them, and what it does without them.
"""

from __future__ import annotations

import ast
import contextlib
import functools
import re
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import transformers
from transformers.models.auto.configuration_auto import model_type_to_module_name

PACKAGE = Path(transformers.__file__).parent
#: All families attend and rotate through these.
SHARED_CODE = (PACKAGE / "masking_utils.py", PACKAGE / "modeling_rope_utils.py")
MODELS_CODE = "modeling*.py"
LOOK_UP = re.compile(r"""getattr\(\s*[\w.]*config,\s*["'](\w+)["'],\s*([^,()]+),?\s*\)""")


def fallbacks(settings: Mapping[str, Any], own_code: Iterable[str]) -> dict[str, list[object]]:
    """By name, the values that are the same as none. `own_code` is what came with the checkpoint."""
    found: dict[str, list[object]] = {"partial_rotary_factor": [None, 1.0]}
    for code in (*map(_text_of, {*SHARED_CODE, *_code_of_families(settings)}), *own_code):
        for name, fallback in LOOK_UP.findall(code):
            # A fallback that is computed may be just what a later release writes out.
            with contextlib.suppress(SyntaxError, ValueError):
                found[name] = [*found.get(name, [None]), ast.literal_eval(fallback.strip())]
    # It is worked out from other sizes, and shows in the tensors.
    found.pop("head_dim", None)
    return found


def _code_of_families(settings: Mapping[str, Any]) -> Iterator[Path]:
    if family := settings.get("model_type"):
        yield from (PACKAGE / "models" / model_type_to_module_name(family)).glob(MODELS_CODE)
    for inner in settings.values():
        if isinstance(inner, Mapping):
            yield from _code_of_families(inner)


@functools.cache
def _text_of(file: Path) -> str:
    return file.read_text("utf-8")
