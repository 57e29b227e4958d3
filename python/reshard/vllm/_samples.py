"""Keeps TRL's client from returning samples of the checkpoint that a restarted server has started with.

That client repeats a request for about a minute, so a restart alone raises nothing.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline

from .trainer import TrainerEngine

#: How many times one batch is generated, if the server loses its weights each time.
MAX_TRIES = 3
#: The pause before a replica that had no version is asked again.
RETRY_S = 1.0
#: The routes whose answers can name their weights.
LABELLED = ("/v1/completions", "/v1/chat/completions")


def insist_on_the_last_sync(client: Any, engine: TrainerEngine) -> None:
    """After each generation, see that the server still has what `engine` sent it."""

    def checked(generate: Callable[..., Any]) -> Callable[..., Any]:
        def ours(*arguments: Any, **keywords: Any) -> Any:
            for _ in range(MAX_TRIES):
                samples = generate(*arguments, **keywords)
                if not engine._resend_if_lost():
                    return samples
            raise reshard.Unavailable(f"vLLM has lost its weights in {MAX_TRIES} generations in a row")

        return ours

    client.generate, client.chat = checked(client.generate), checked(client.chat)


def insist_on_a_version(client: Any, timeout: float | None) -> None:
    """Repeat each request to a fleet until a replica answers it that has a version."""
    post = client._post

    def ours(url: str, **keywords: Any) -> Any:
        if not url.endswith(LABELLED):
            return post(url, **keywords)
        keywords["json"] = {**keywords["json"], "return_weight_versions": True}
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        while True:
            answer = post(url, **keywords)
            labels = {
                it["version"] for choice in answer["choices"] for it in choice.get("weight_versions") or ()
            }
            if all(it.isdigit() for it in labels):
                return answer
            if not deadline.left():
                raise reshard.Timeout(
                    f"{url} answers with the weights {sorted(labels)}, which are no version"
                )
            time.sleep(RETRY_S)

    client._post = ours
