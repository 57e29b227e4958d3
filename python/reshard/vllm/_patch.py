"""Changing a method of one of vLLM's classes, for the engines that use this back end alone."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Callable
from typing import Any


def uses_reshard(it: Any) -> bool:
    """Whether a worker, a core, a client or a part of the server belongs to an engine with this back end."""
    return names_reshard(getattr(it, "engine_client", it).vllm_config)


def names_reshard(settings: Any) -> bool:
    """The same for an engine's config or arguments."""
    return getattr(getattr(settings, "weight_transfer_config", None), "backend", None) == "reshard"


def replace(kind: type[Any], name: str, ours: Callable[..., Any]) -> None:
    """Have `ours(it, call)` run in place of a method, where `call` is the original with its arguments.

    This goes for the subclasses that have their own too.
    """
    for subclass in kind.__subclasses__():
        replace(subclass, name, ours)
    if (theirs := vars(kind).get(name)) is None:
        return

    @functools.wraps(theirs)
    def method(it: Any, *arguments: Any, **keywords: Any) -> Any:
        call = functools.partial(theirs, it, *arguments, **keywords)
        return ours(it, call) if uses_reshard(it) else call()

    setattr(kind, name, method)


def arguments_of(call: functools.partial[Any]) -> dict[str, Any]:
    """The arguments of such a `call` by their names, with the defaults."""
    bound = inspect.signature(call.func).bind(*call.args, **call.keywords)
    bound.apply_defaults()
    return bound.arguments
