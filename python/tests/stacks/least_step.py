"""Requests that demand a least step, of a real server of either engine, while it goes forward and back."""

import json
from concurrent.futures import ThreadPoolExecutor

import requests
import torch

from reshard.torch import Publisher

from .models import nudge


def complete(server, least, tokens=3, **more) -> requests.Response:
    body = {"model": "", "prompt": [5, 17], "max_tokens": tokens, "ignore_eos": True}
    return requests.post(
        f"{server.url}/v1/completions",
        json={**body, "return_weight_versions": True, **more},
        headers={"X-Reshard-Min-Step": str(least)},
        stream=more.get("stream", False),
    )


def events(response):
    lines = (it.removeprefix(b"data: ") for it in response.iter_lines(chunk_size=None) if it)
    return (json.loads(it) if it.startswith(b"{") else it.decode() for it in lines)


def named(answer) -> list[tuple[str, int]]:
    place = answer.get("metadata") or answer["choices"][0]
    return [(it["version"], it["step"]) for it in place["weight_versions"]]


def check(server, store, model: str, trainer: torch.nn.Module) -> None:
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        for step in (10, 20):
            nudge(trainer)
            publisher.publish(step=step).wait()
    store.pin(model, "step:10", "live")
    with store.follow(model, server.url, pin="live", running="keep") as follower:

        def load(step):
            store.pin(model, f"step:{step}", "live", move=True)
            follower.wait(f"step:{step}")

        load(10)
        assert named(complete(server, 10).json()) == [("1", 10)]
        *_, last, done = events(complete(server, -1, stream=True))
        assert (named(last), done) == ([("1", 10)], "[DONE]")
        assert complete(server, "ten").status_code == 400
        behind = complete(server, 11)
        assert behind.status_code == 503 and "version 1, of step 10" in behind.json()["error"]["message"]

        with ThreadPoolExecutor() as pool:
            # A load on a busy machine may outlast the wait.
            waiting = pool.submit(lambda: next(filter(None, (complete(server, 11) for _ in range(50)))))
            load(20)
            assert named(waiting.result().json()) == [("2", 20)]

        # The rollback may come only after the streams' ends.
        for attempt in range(20):
            strict, lenient = (events(complete(server, it, tokens=400, stream=True)) for it in (20, 10))
            next(strict), next(lenient)
            load(10)
            (*_, end), (*_, last, _) = strict, lenient
            if end != "[DONE]" and len(named(last)) > 1:
                break
            assert attempt < 19
            load(20)
        assert end["error"]["code"] == 503 and named(last) == [("2", 20), ("1", 10)]
