"""What each choice for running requests gives them, and the requests that follow, against transformers."""

import copy
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
import torch
from test_timeline import replica_that
from transformers import DynamicCache

from reshard.torch import Publisher

from .models import nudge
from .turmoil import TOLERANCE, worst_error

#: vLLM caches blocks of 128 tokens on CPUs. The prompt fills one, and the answer the next.
PROMPT, TOKENS = list(range(3, 140)), 125


@torch.no_grad()
def worst_error_with_kept_cache(answer, references) -> float:
    """Each token's version has computed only the KV of the token before it."""
    prompt, tokens, values, versions = answer
    cache, inputs, errors = DynamicCache(), [prompt, *([it] for it in tokens)], []
    for given, token, value, version in zip(inputs, tokens, values, versions, strict=False):
        logits = references[version](torch.tensor([given]), past_key_values=cache, use_cache=True).logits
        errors.append(abs(logits[0, -1].log_softmax(0)[token].item() - value))
    return max(errors)


def check_a_load_in_mid_prefill(server, store, model: str, trainer: torch.nn.Module) -> None:
    """The server must prefill a few tokens at a time. An answer that names one version is all its work."""
    start, prompt = copy.deepcopy(trainer.state_dict()), list(range(3, 483))
    with (
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        store.follow(model, server.url, running="keep") as follower,
        ThreadPoolExecutor() as pool,
    ):
        follower.wait(publisher.publish().wait(saved=False))
        for _ in range(20):
            trainer.load_state_dict(start)
            nudge(trainer, by=0.1)
            asking = pool.submit(server.sample, prompt := prompt[::-1], 8)
            follower.wait(version := publisher.publish().wait(saved=False))
            tokens, values, spans = asking.result()
            if follower.status().last_update.recomputed_tokens:
                break
        assert follower.status().last_update.recomputed_tokens > 0
    assert [it["version"] for it in spans] == [str(version)]
    answer = prompt, tokens, values, [version] * 8
    assert worst_error(answer, {version: copy.deepcopy(trainer).float()}) < TOLERANCE


def check_loads_after_prefills(server, store, model: str, trainer: torch.nn.Module) -> None:
    """One request runs at a time, and is mostly in its only prefill when a load comes."""
    is_over, start = threading.Event(), copy.deepcopy(trainer.state_dict())
    references, answers = {}, []

    def update() -> None:
        trainer.load_state_dict(start)
        nudge(trainer, by=0.05)
        references[version := publisher.publish().wait(saved=False)] = copy.deepcopy(trainer).float()
        follower.wait(version, timeout=120)

    def ask() -> None:
        while not is_over.is_set():
            tokens, values, spans = server.sample([5, 17], 2)
            versions = [int(it["version"]) for it in spans for _ in range(it["start"], it["end"])]
            answers.append(([5, 17], tokens, values, versions))

    with (
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        store.follow(model, server.url, running="keep") as follower,
        ThreadPoolExecutor() as pool,
    ):
        update()
        asking = pool.submit(ask)
        try:
            while sum(len(set(it[3])) > 1 for it in answers) < 6 and not asking.done():
                assert len(references) < 300
                update()
        finally:
            is_over.set()
        asking.result()
    assert all(worst_error_with_kept_cache(it, references) < TOLERANCE for it in answers[-50:])


def check(server, store, model: str, trainer: torch.nn.Module, running: str) -> None:
    references, start = {}, copy.deepcopy(trainer.state_dict())

    def update():
        trainer.load_state_dict(start)
        nudge(trainer, by=0.1)
        references[version := publisher.publish().wait(saved=False)] = copy.deepcopy(trainer).float()
        follower.wait(version)
        return follower.status().last_update

    with (
        Publisher(store, model, trainer, names="checkpoint") as publisher,
        store.follow(model, server.url, running=running) as follower,
        ThreadPoolExecutor() as pool,
    ):
        update()
        # A load may come before the request, or after it.
        for attempt in itertools.count():
            assert attempt < 20
            asking = pool.submit(server.sample, PROMPT, TOKENS)
            server.answer([5, 17])
            cost = update()
            tokens, values, spans = asking.result()
            versions = [int(it["version"]) for it in spans for _ in range(it["start"], it["end"])]
            if versions[0] < cost.version and (running == "finish" or versions[-16] == cost.version):
                break
            assert len(spans) > 1 or worst_error((PROMPT, tokens, values, versions), references) < TOLERANCE
        if running == "recompute":
            traced = replica_that(
                model, lambda it: "recomputing" in it["phases"] and it["serving_ms"] is not None
            )
            assert traced["serving_ms"] == traced["update"]["marks"]["first_token_ms"]
            print(traced)

    answer = PROMPT, tokens, values, versions
    as_recomputed, as_kept = worst_error(answer, references), worst_error_with_kept_cache(answer, references)
    print(f"{spans}: within {as_recomputed:.3f} of a new KV cache, and {as_kept:.3f} of a kept one")
    if running == "recompute":
        assert as_recomputed < TOLERANCE < as_kept
        assert abs(cost.recomputed_tokens - len(PROMPT) - spans[0]["end"]) <= 2
    else:
        assert as_kept < TOLERANCE and cost.recomputed_tokens == 0
        assert len(spans) == 1 if running == "finish" else as_recomputed > TOLERANCE
    # The first caches the prompt anew, so that the second would go on to the answer's own blocks.
    for prompt in (PROMPT, PROMPT + tokens):
        tokens, values, _ = server.sample(prompt, 8)
        assert worst_error((prompt, tokens, values, [cost.version] * 8), references) < TOLERANCE


def staged(server, store, model: str, version: int, **fields) -> dict:
    """Stage a version as a follower does, and return the fields that load it."""
    info = store.info(model, version)
    update = {"model": model, "version": version, "run": info.run, "time_ms": round(info.time * 1000)}
    update |= {"pin": None, "name": None, "timeout": 600, **fields}
    server.post_signed("reshard/stage", **update)
    return update


def check_a_rollback_while_requests_finish(server, store, model: str, source) -> None:
    """The follower's last word is from before the pin moved back, so only the engine can notice."""
    options = {} if isinstance(source, dict) else {"names": "checkpoint"}
    with Publisher(store, model, source, **options) as publisher:
        with store.follow(model, server.url, pin="live") as follower:
            follower.wait(publisher.publish(pin="live").wait())
        update = staged(server, store, model, publisher.publish().wait(), pin="live", running="finish")
    for version in (2, 1):
        store.pin(model, version, "live", move=True)
    body = {"prompt": [5, 17], "max_tokens": 500, "ignore_eos": True, "stream": True}
    with requests.post(f"{server.url}/v1/completions", json=body, stream=True) as answer:
        next(lines := answer.iter_lines())
        with pytest.raises(requests.HTTPError) as refused:
            server.post_signed("reshard/apply", **update)
        lines.close()
    assert "the pin has moved back" in refused.value.response.text
    assert server.versions_of_an_answer() == ["1"]
