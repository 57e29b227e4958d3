"""Gives a beam search's choices their spans. vLLM makes a request for each token of each beam.

A choice keeps the log-probabilities from which each of its tokens was picked, so those carry the version.
"""

from __future__ import annotations

import contextlib
import copy
import itertools
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from typing import Any

from vllm.logprobs import Logprob
from vllm.outputs import WeightVersionSpan


@dataclass(slots=True)
class _Labelled(Logprob):
    version: str = ""


class _Client:
    """The engine's client, as one search sees it."""

    def __init__(self, client: Any, before_step: Callable[[], object]) -> None:
        self._client, self._before_step = client, before_step

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)

    async def generate(self, *arguments: Any, **options: Any) -> AsyncGenerator[Any]:
        self._before_step()
        async with contextlib.aclosing(self._client.generate(*arguments, **options)) as results:
            async for result in results:
                if (step := result.outputs[0]).logprobs and step.weight_versions:
                    version = step.weight_versions[0].version
                    step.logprobs = [
                        {
                            token: _Labelled(it.logprob, it.rank, it.decoded_token, version)
                            for token, it in scores
                        }
                        for scores in map(dict.items, step.logprobs)
                    ]
                yield result


async def with_spans(
    search: Callable[[Any], AsyncGenerator[Any]],
    route: Any,
    before_step: Callable[[], object],
    note: Callable[[list[WeightVersionSpan]], None],
) -> AsyncGenerator[Any]:
    """Run `search(route)`. Each step's task calls `before_step`, and `note` gets each choice's spans."""
    route = copy.copy(route)
    route.engine_client = _Client(route.engine_client, before_step)
    async with contextlib.aclosing(search(route)) as results:
        async for result in results:
            for choice in result.outputs:
                choice.weight_versions = _spans(choice)
                note(choice.weight_versions or [])
            yield result


def _spans(choice: Any) -> list[WeightVersionSpan] | None:
    """A choice that has stopped may have scores for a last token that it leaves out."""
    picked = (scores[token] for token, scores in zip(choice.token_ids, choice.logprobs or (), strict=False))
    spans, start = [], 0
    for version, run in itertools.groupby(getattr(it, "version", None) for it in picked):
        if version is None:
            return None
        spans.append(WeightVersionSpan(version, start, start := start + len(list(run))))
    return spans
