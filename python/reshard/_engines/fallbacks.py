"""The settings that a model's code looks for though its class of config may lack them.

Only that code knows them, and what it does without them.
"""

from __future__ import annotations

import ast
import functools
import json
import math
import operator
from collections.abc import Callable, Iterator, Mapping
from itertools import zip_longest
from pathlib import Path
from typing import Any

import transformers
from transformers.models.auto.configuration_auto import model_type_to_module_name

PACKAGE = Path(transformers.__file__).parent
#: All families attend and rotate through these.
SHARED_CODE = (PACKAGE / "masking_utils.py", PACKAGE / "modeling_rope_utils.py")
MODELS_CODE = "modeling*.py"
ARITHMETIC: dict[type, Callable[[Any, Any], object]] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.Div: operator.truediv,
    ast.FloorDiv: operator.floordiv,
    ast.Pow: math.pow,
}


class Fallbacks:
    """What transformers' code for a model with these settings does."""

    def __init__(self, settings: Mapping[str, Any]) -> None:
        self._code = [*map(_text_of, set(_code_of_families(settings)))]

    def is_like_none(self, name: str, settings: Mapping[str, object]) -> bool | None:
        """Whether the model computes alike without one of its settings, which go by their dotted names.

        It is None if the code doesn't look for that one.
        """
        value, own = settings[name], name.rpartition(".")[2]
        # The first is worked out from other sizes, and shows in the tensors.
        if own == "head_dim" or value is None:
            return True
        prefix = name.removesuffix(own)
        is_spelled_out = own == "layer_types" and _are_implied(value, settings, prefix)
        codes = self._code if is_spelled_out else [*self._code, *map(_text_of, SHARED_CODE)]
        found = [it for code in codes if own in code for it in _look_ups(code).get(own, ())]
        if own == "partial_rotary_factor":
            found.append(ast.Constant(1.0))
        return any(_gives(it, value, settings, prefix) for it in found) if found else None


def falls_back_on(code: str, name: str, settings: Mapping[str, object]) -> bool:
    """Whether this code is seen to take a setting's value where the config lacks it."""
    own = name.rpartition(".")[2]
    return any(
        _gives(it, settings[name], settings, name.removesuffix(own)) for it in _look_ups(code).get(own, ())
    )


def declares(code: str, name: str, settings: Mapping[str, object]) -> bool:
    """Whether a class of config in this code is seen to have a setting's value as its default."""
    own = name.rpartition(".")[2]
    classes = (it for it in nodes_of(code) if isinstance(it, ast.ClassDef) and it.name.endswith("Config"))
    declared = (it for kind in classes for node in ast.walk(kind) for it in _declared(node))
    return any(
        _gives(it, settings[name], settings, name.removesuffix(own)) for at, it in declared if at == own
    )


def _are_implied(layer_types: object, settings: Mapping[str, object], prefix: str) -> bool:
    """Whether each layer has the attention that the shared code gives a model without `layer_types`."""
    kinds = {"sliding_window": "sliding_attention", "attention_chunk_size": "chunked_attention"}
    implied = next((kinds[it] for it in kinds if settings.get(prefix + it) is not None), "full_attention")
    return isinstance(layer_types, list) and all(it == implied for it in layer_types)


@functools.cache
def _look_ups(code: str) -> dict[str, list[ast.expr | None]]:
    """By a setting's name, what stands in for it. None is for code that takes another way without it."""
    nodes = nodes_of(code)
    otherwise = dict(_if_false(it) for it in nodes if isinstance(it, ast.IfExp))
    found: dict[str, list[ast.expr | None]] = {}
    for node in nodes:
        match node:
            case ast.Call(ast.Name("getattr"), [owner, ast.Constant(str(name)), other]) if _is_config(owner):
                found.setdefault(name, []).append(other)
            case ast.Call(ast.Name("hasattr"), [owner, ast.Constant(str(name))]) if _is_config(owner):
                found.setdefault(name, []).append(otherwise.get(node))
    return found


def _declared(node: ast.AST) -> Iterator[tuple[str, ast.expr | None]]:
    """The settings that a part of a class of config declares, with their defaults."""
    match node:
        case ast.AnnAssign(ast.Name(name), _, default):
            yield name, default
        case ast.Call(ast.Attribute(ast.Name("kwargs"), "get" | "pop"), [ast.Constant(str(name)), default]):
            yield name, default
        case ast.FunctionDef("__init__", given):
            yield from zip_longest([it.arg for it in reversed(given.args)], reversed(given.defaults))
            yield from zip([it.arg for it in given.kwonlyargs], given.kw_defaults, strict=True)


def nodes_of(code: str) -> list[ast.AST]:
    try:
        return list(ast.walk(ast.parse(code)))
    except SyntaxError:
        # No model runs this file.
        return []


def _if_false(choice: ast.IfExp) -> tuple[ast.expr, ast.expr]:
    """A condition, and the value where it doesn't hold."""
    match choice.test:
        case ast.UnaryOp(ast.Not(), condition):
            return condition, choice.body
    return choice.test, choice.orelse


def _is_config(node: ast.expr) -> bool:
    return ast.unparse(node).endswith("config")


def _gives(fallback: ast.expr | None, value: object, settings: Mapping[str, object], prefix: str) -> bool:
    """A fallback that takes more than arithmetic on other settings isn't known to give any value."""

    def worked_out(node: ast.expr) -> object:
        match node:
            case ast.Attribute(owner, name) if _is_config(owner):
                return settings[prefix + name]
            case ast.BinOp(left, sign, right):
                return ARITHMETIC[type(sign)](worked_out(left), worked_out(right))
            case ast.Call(ast.Name("float"), [ast.Constant(str(text))]) | ast.Attribute(_, "inf" as text):
                return float(text)
        return json.loads(json.dumps(ast.literal_eval(node)))

    try:
        return fallback is not None and worked_out(fallback) == value
    except (ArithmeticError, KeyError, TypeError, ValueError):
        return False


def _code_of_families(settings: Mapping[str, Any]) -> Iterator[Path]:
    if family := settings.get("model_type"):
        yield from (PACKAGE / "models" / model_type_to_module_name(family)).glob(MODELS_CODE)
    for inner in settings.values():
        if isinstance(inner, Mapping):
            yield from _code_of_families(inner)


@functools.cache
def _text_of(file: Path) -> str:
    return file.read_text("utf-8")
