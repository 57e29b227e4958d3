"""Keeps TRL's client from returning samples of the checkpoint that a restarted server has started with.

That client repeats a request for about a minute, so a restart alone raises nothing.
"""

from __future__ import annotations

import multiprocessing
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

import requests

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard._engines.least_step import HEADER, MODELS, NEEDS_VERSION

from ._labels import LOGPROBS

if TYPE_CHECKING:
    from .trainer import TrainerEngine

#: How many times one batch is generated, if the server loses its weights each time.
MAX_TRIES = 3
#: The pause before a replica that had no version is asked again.
RETRY_S = 1.0
#: The routes whose answers can name their weights.
LABELLED = ("/v1/completions", "/v1/chat/completions")
#: The values of a request's settings that leave the model's logits as they are.
PLAIN_SAMPLING: dict[str, tuple[object, ...]] = {
    **dict.fromkeys(("temperature", "top_p", "repetition_penalty"), (1,)),
    **dict.fromkeys(("min_p", "presence_penalty", "frequency_penalty", "min_tokens"), (0,)),
    **dict.fromkeys(("logit_bias", "structured_outputs", "allowed_token_ids", "bad_words"), ({}, [])),
    "top_k": (0, -1),
}


def insist_on_the_last_sync(client: Any, engine: TrainerEngine) -> None:
    """After each generation, see that the server has what `engine` sent it, and answered with that."""
    post, labels = client._post, set[str]()

    def noting(url: str, **keywords: Any) -> Any:
        labels.update(_labels_of(answer := post(url, **_asking_for_labels(url, keywords))))
        return answer

    def checked(generate: Callable[..., Any]) -> Callable[..., Any]:
        def ours(*arguments: Any, **keywords: Any) -> Any:
            for _ in range(MAX_TRIES):
                labels.clear()
                samples = generate(*arguments, **keywords)
                if engine._resend_if_lost():
                    continue
                if engine._sent and (others := labels - {str(engine._sent[0])}):
                    raise reshard.InvalidArgument(
                        f"{client.base_url} reaches several replicas of vLLM, and one has answered with "
                        f"weights {others.pop()!r}; give the trainer a replica's own address, or use a Fleet"
                    )
                return samples
            raise reshard.Unavailable(f"vLLM has lost its weights in {MAX_TRIES} generations in a row")

        return ours

    client.generate, client.chat, client._post = checked(client.generate), checked(client.chat), noting


def _asking_for_labels(url: str, keywords: dict[str, Any]) -> dict[str, Any]:
    if not url.endswith(LABELLED):
        return keywords
    return keywords | {"json": {**keywords["json"], "return_weight_versions": True}}


def _labels_of(answer: dict[str, Any]) -> set[str]:
    return {
        it["version"] for choice in answer.get("choices", ()) for it in choice.get("weight_versions") or ()
    }


class Demands:
    """What a trainer's samples must be made by. An asynchronous trainer's rollout process shares it."""

    def __init__(self, models: Sequence[str]) -> None:
        self.models = ", ".join(models)
        #: The number and the step of the last sync that was waited for.
        self._least = multiprocessing.get_context("spawn").RawArray("q", 2)

    def note_sync(self, version: int, step: int) -> None:
        self._least[:] = version, step

    def headers(self) -> dict[str, str]:
        version, step = self._least
        return {NEEDS_VERSION: "1", MODELS: self.models} | ({HEADER: str(step)} if version else {})

    def are_met_by(self, label: str) -> bool:
        return label.isdigit() and int(label) >= self._least[0]


def insist_on_a_version(client: Any, demands: Demands, uses_logprobs: bool, timeout: float | None) -> None:
    """Repeat each request to a fleet until a replica answers it that meets the demands.

    A proxy may drop the headers that have the others refuse, so an answer's labels count too.
    """
    post = client._post

    def ours(url: str, **keywords: Any) -> Any:
        headers = demands.headers()
        if uses_logprobs and _shapes_logits(keywords.get("json") or {}):
            headers[LOGPROBS] = "processed_logprobs"
        keywords["headers"] = headers | (keywords.get("headers") or {})
        deadline, wanted = Deadline(timeout, TRANSFER_TIMEOUT), f"the trainer's version of {demands.models}"
        while True:
            try:
                answer = post(url, **_asking_for_labels(url, keywords))
            except requests.exceptions.RetryError as error:
                if not deadline.left():
                    raise reshard.Timeout(f"no replica with {wanted} has answered: {error}") from error
            else:
                if all(map(demands.are_met_by, _labels_of(answer))):
                    return answer
                if not deadline.left():
                    raise reshard.Timeout(
                        f"{url} answers with weights that are no version's, or not {wanted}"
                    )
            time.sleep(RETRY_S)

    client._post = ours


def _shapes_logits(request: dict[str, Any]) -> bool:
    """Whether a request samples from other probabilities than the model's own."""
    settings = request.get("sampling_params") or request
    return any(settings.get(name) not in (None, *plain) for name, plain in PLAIN_SAMPLING.items())


def insisting_loop(kind: type[Any], demands: Demands, **keywords: Any) -> Any:
    """Make an asynchronous trainer's loop, in its own process. It repeats a request that gets 503."""
    loop = kind(**keywords)
    post = loop._post

    async def ours(*arguments: Any, **more: Any) -> Any:
        loop.session.headers.update(demands.headers())
        return await post(*arguments, **more)

    loop._post = ours
    return loop
