"""Keeps TRL's client from returning samples of the checkpoint that a restarted server has started with.

That client repeats a request for about a minute, so a restart alone raises nothing.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import requests

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard.serving import NEEDS_VERSION

if TYPE_CHECKING:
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
    """Repeat each request to a fleet until a replica answers it that has a version.

    A proxy may drop the header that has the others refuse, so an answer's label counts too, where it has one.
    """
    post, client.session.headers[NEEDS_VERSION] = client._post, "1"

    def ours(url: str, **keywords: Any) -> Any:
        if url.endswith(LABELLED):
            keywords["json"] = {**keywords["json"], "return_weight_versions": True}
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        while True:
            try:
                answer = post(url, **keywords)
            except requests.exceptions.RetryError as error:
                if not deadline.left():
                    raise reshard.Timeout(f"no replica with a version has answered: {error}") from error
            else:
                spans = [
                    it for choice in answer.get("choices", ()) for it in choice.get("weight_versions") or ()
                ]
                if all(it["version"].isdigit() for it in spans):
                    return answer
                if not deadline.left():
                    raise reshard.Timeout(f"{url} answers with weights that are no version's")
            time.sleep(RETRY_S)

    client._post = ours


def insisting_loop(kind: type[Any], **keywords: Any) -> Any:
    """Make an asynchronous trainer's loop, in its own process. It repeats a request that gets 503."""
    loop = kind(**keywords)
    post = loop._post

    async def ours(*arguments: Any, **more: Any) -> Any:
        loop.session.headers[NEEDS_VERSION] = "1"
        return await post(*arguments, **more)

    loop._post = ours
    return loop
