"""Each token that a replica makes under faults, against transformers with the version that it names.

With `$RESHARD_TURMOIL_ROUNDS` above 1, the later rounds also kill the engine, and shuffle the faults.
"""

import contextlib
import copy
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import requests
import torch
from conftest import COMMAND, is_stopped
from test_following import until

from reshard.torch import Publisher

from .models import nudge

ROUNDS = int(os.environ.get("RESHARD_TURMOIL_ROUNDS", "1"))
#: The first is long enough for a prefix cache to keep.
PROMPTS = [list(range(3, 140)), [5, 17]]
TOKENS = 12
#: What bf16 may add to the logarithm of a token's probability.
TOLERANCE = 0.1


class Turmoil:
    def __init__(self, server, cluster, model: str) -> None:
        self.server, self.cluster, self.answers = server, cluster, []
        self.command = [*COMMAND, "follow", model, f"--engine={server.url}"]
        self.follower = subprocess.Popen(self.command)
        self.is_over = threading.Event()
        #: It is odd while the engine may fail, or answer with no version.
        self.restarts = 0

    def ask(self, prompt: list[int]) -> None:
        while not self.is_over.is_set():
            restarts = self.restarts
            try:
                tokens, values, spans = self.server.sample(prompt, TOKENS)
                versions = [int(it["version"]) for it in spans for _ in range(it["start"], it["end"])]
            except (requests.RequestException, ValueError, KeyError):
                if restarts == self.restarts and restarts % 2 == 0:
                    raise
                time.sleep(0.1)
            else:
                self.answers.append((prompt, tokens, values, versions))

    @contextlib.contextmanager
    def killed_follower(self):
        self.follower.kill()
        self.follower.wait()
        yield
        self.follower = subprocess.Popen(self.command)

    def paused_follower(self):
        return stopped(self.follower.pid)

    def paused_engine(self):
        return self.server.paused()

    def paused_nodes(self):
        return self.cluster.paused()

    @contextlib.contextmanager
    def killed_node(self):
        self.cluster.kill(index := len(self.answers) % len(self.cluster.nodes))
        try:
            yield
        finally:
            until(lambda: is_stopped(self.cluster.nodes[index]["pid"]))
            self.cluster.restart(index)
            self.cluster.wait_until_healthy()

    @contextlib.contextmanager
    def killed_engine(self):
        self.restarts += 1
        self.server.kill()
        yield
        self.server.start()
        until(lambda: self.server.versions_of_an_answer()[0].isdigit())
        self.restarts += 1

    def faults(self, chance: random.Random):
        cheap = [
            self.killed_follower,
            self.paused_follower,
            self.paused_engine,
            self.paused_nodes,
            self.killed_node,
        ]
        yield from cheap
        for _ in range(ROUNDS - 1):
            yield from chance.sample([*cheap * 3, self.killed_engine], 3 * len(cheap) + 1)


@contextlib.contextmanager
def stopped(pid: int):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@torch.no_grad()
def worst_error(answer, references: dict[int, torch.nn.Module]) -> float:
    """A load drops the KV cache, so a token's version has also computed all before it."""
    prompt, tokens, values, versions = answer
    rows = {
        it: references[it](torch.tensor([prompt + tokens])).logits[0, len(prompt) - 1 :].log_softmax(1)
        for it in set(versions)
    }
    made = enumerate(zip(tokens, values, versions, strict=True))
    return (
        torch.stack([rows[version][at, token] - value for at, (token, value, version) in made])
        .abs()
        .max()
        .item()
    )


def check(server, cluster, store, model: str, trainer: torch.nn.Module) -> None:
    chance, references, start = random.Random(0), {}, copy.deepcopy(trainer.state_dict())

    def publish():
        # Steps that added up would grow the weights, and so bf16's errors.
        trainer.load_state_dict(start)
        nudge(trainer, by=0.05)
        references[publisher.publish().wait(saved=False)] = copy.deepcopy(trainer).float()

    def has_answered_with_the_newest() -> bool:
        assert not any(it.done() and it.result() for it in clients)
        return any(set(it[3]) == {max(references)} for it in turmoil.answers[-len(PROMPTS) :])

    with Publisher(store, model, trainer, names="checkpoint") as publisher, ThreadPoolExecutor() as pool:
        publish()
        with store.follow(model, server.url) as first:
            first.wait()
        turmoil = Turmoil(server, cluster, model)
        clients = [pool.submit(turmoil.ask, it) for it in PROMPTS]
        try:
            for fault in turmoil.faults(chance):
                publish()
                # These only move the fault about within the update.
                time.sleep(chance.uniform(0, 0.3))
                with fault():
                    time.sleep(chance.uniform(0, 0.5 if ROUNDS == 1 else 3))
                publish()
                until(has_answered_with_the_newest)
        finally:
            turmoil.is_over.set()
            turmoil.follower.terminate()
            turmoil.follower.wait()
    assert [it.result() for it in clients] == [None] * len(PROMPTS)
    errors = [worst_error(it, references) for it in turmoil.answers]
    spanning = sum(len(set(it[3])) > 1 for it in turmoil.answers)
    print(f"{len(errors)} answers, {spanning} of them across a load, are within {max(errors):.3f}")
    assert [it for it, error in zip(turmoil.answers, errors, strict=True) if not error < TOLERANCE] == []
    # The check must tell a version from the one before it.
    earlier = {version: references[max(version - 1, 1)] for version in references}
    assert statistics.median(worst_error(it, earlier) for it in turmoil.answers[-5:]) > TOLERANCE
