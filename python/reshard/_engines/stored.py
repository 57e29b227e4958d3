"""Keeps the labels of the responses that an engine stores, for whoever fetches them later."""

from __future__ import annotations

import re
from collections.abc import Callable
from typing import Any

from .answers import Labels
from .asgi import Scope, route_of
from .least_step import RECORD, Record

STORED = re.compile(r"/v1/responses/([^/]+)(/cancel)?")


class _Responses(dict[str, Any]):
    """Takes the place of an engine's store. A background task has its request's context, so it counts too."""

    def __init__(self, responses: dict[str, Any], current: Callable[[], Labels]) -> None:
        super().__init__(responses)
        self.labels: dict[str, Labels] = {}
        self.records: dict[str, Record | None] = {}
        self._current = current

    def __setitem__(self, key: str, response: Any) -> None:
        super().__setitem__(key, response)
        self.labels[key], self.records[key] = self._current(), RECORD.get()


def labels_for(scope: Scope, current: Callable[[], Labels]) -> Labels:
    """Those of the stored response that a request names, or else its own, which `current` gives in it."""
    if (route := getattr(scope["app"].state, "openai_serving_responses", None)) is None:
        return current()
    if not isinstance(route.response_store, _Responses):
        route.response_store = _Responses(route.response_store, current)
    if named := STORED.fullmatch(route_of(scope)):
        if (record := RECORD.get()) is not None:
            record.origin = route.response_store.records.get(named[1])
        return route.response_store.labels.get(named[1]) or current()
    return current()
