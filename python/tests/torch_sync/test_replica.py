"""A replica of eight ranks never runs on two versions."""

import contextlib
import itertools
import os
import signal
import threading
import time
from collections.abc import Iterator

import pytest
import torch
import torch.distributed as dist

import reshard
from reshard.torch import Part, Publisher, Subscriber

ROUNDS = 24
DELAYED, FAILING = 3, 5


@pytest.fixture
def commits(store, model) -> Iterator[None]:
    """Versions without a pause, of which only the newest is kept. Every element is its version's number."""
    weights, done = {"a": torch.empty(64, 64), "b": torch.empty(8, 512)}, threading.Event()

    def publish() -> None:
        with Publisher(store, model, weights) as publisher:
            for version in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
                for tensor in weights.values():
                    tensor.fill_(version)
                publisher.publish(version=version)

    store.configure(model, retain=1)
    thread = threading.Thread(target=publish)
    thread.start()
    yield
    done.set()
    thread.join()


class Rank:
    def __init__(self, store, model: str) -> None:
        self.rank, self.fault = dist.get_rank(), None
        self._store, self._model = store, model
        self._a, self._b = torch.zeros(64, 8), torch.zeros(1, 512)
        self.subscriber = Subscriber(store, model, self._target, group=dist.group.WORLD)

    def _target(self) -> dict:
        """The subscriber calls this before it stages and before it applies, so faults can go here."""
        if self.rank == DELAYED and self.fault is not None:
            # Late by two commits, and then late enough for the others to have resolved theirs.
            for _ in range(2):
                self._store.hold(self._model, after=self._store.latest(self._model) or 0).close()
            time.sleep(0.02)
        if self.rank == FAILING and self.fault == "raise":
            raise MemoryError("out of memory")
        if self.rank == FAILING and self.fault == "die":
            os.kill(os.getpid(), signal.SIGKILL)
        return {
            "a": Part(self._a, (0, 8 * self.rank), (64, 64)),
            "b": Part(self._b, (self.rank, 0), (8, 512)),
        }

    def running(self) -> list[float]:
        return torch.cat([self._a.flatten(), self._b.flatten()]).unique().tolist()


def follow(store, model: str) -> list[tuple[str | None, list[float]]]:
    rank, history = Rank(store, model), []
    for plan in itertools.islice(
        itertools.cycle(["fetch", "raise", "stage", "timeout", "fetch", "late"]), ROUNDS
    ):
        after, error, rank.fault = rank.subscriber.version or 0, None, plan
        try:
            if plan in ("stage", "late"):
                with rank.subscriber.stage(after=after) as staged:
                    rank.fault = "raise" if plan == "late" else plan
                    staged.apply()
            elif plan == "timeout" and rank.rank == FAILING:
                rank.subscriber.fetch(after=2**40, timeout=0.01)
            else:
                rank.subscriber.fetch(after=after)
        except (reshard.Error, MemoryError) as caught:
            error = plan
            assert rank.rank == FAILING or f"rank {FAILING} of the group failed" in str(caught), caught
            assert isinstance(caught, reshard.Timeout) == (plan == "timeout")
        assert rank.running() == [rank.subscriber.version]
        history.append((error, rank.running()))
    rank.subscriber.close()
    return history


def test_with_one_rank_delayed_and_one_failing(ranks, model, commits):
    first, *others = ranks.run(follow, model)
    assert all(history == first for history in others)
    assert [error for error, _ in first] == [None, "raise", None, "timeout", None, "late"] * (ROUNDS // 6)
    for (_, before), (error, now) in itertools.pairwise(first):
        assert now == before if error else now > before


def poll(store, model: str) -> list[float]:
    rank, history = Rank(store, model), []
    while len(history) < 3:
        # Versions come meanwhile, so the ranks' watches find different ones.
        time.sleep(0.03 * rank.rank)
        dist.barrier()
        with contextlib.suppress(reshard.Timeout):
            version = rank.subscriber.fetch(after=rank.subscriber.version or 0, timeout=0.3)
            assert rank.running() == [version]
            history.append(version)
    rank.subscriber.close()
    return history


def test_ranks_that_poll_agree_although_versions_overtake_them(ranks, model, commits):
    first, *others = ranks.run(poll, model)
    assert all(history == first for history in others) and first == sorted(set(first))


def lose_a_rank(store, model: str) -> list[float]:
    rank = Rank(store, model)
    version = rank.subscriber.fetch(after=0)
    rank.fault = "die"
    for _ in range(2):
        with pytest.raises(reshard.Unavailable, match="stop serving"):
            rank.subscriber.fetch(after=version)
    assert rank.running() == [version]
    return rank.running()


def test_when_a_rank_dies_the_others_keep_their_version(ranks, model, commits):
    running = ranks.run(lose_a_rank, model, dying=FAILING)
    assert running.pop(FAILING) is None
    assert running == [running[0]] * 7


def ask_for_different_numbers(store, model: str) -> None:
    weights = torch.zeros(4)
    with Subscriber(store, model, {"w": weights}, group=dist.group.WORLD) as subscriber:
        with pytest.raises(reshard.InvalidArgument, match="asked for version 1, and another for 2"):
            subscriber.fetch(1 + dist.get_rank() % 2)
        with subscriber.stage(1) as one, subscriber.stage(2) as two:
            with pytest.raises(reshard.InvalidArgument, match="different versions"):
                (one if dist.get_rank() else two).apply()
            assert not weights.any()
            assert one.apply() == 1


def test_ranks_that_disagree_apply_nothing(ranks, store, model):
    with Publisher(store, model, {"w": torch.ones(4)}) as publisher:
        publisher.publish()
        publisher.publish()
    ranks.run(ask_for_different_numbers, model)
