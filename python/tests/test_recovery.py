"""Trainers that open a new writer after a failure, as the docs say. No version may hold two steps."""

import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np
import pytest

import reshard
from reshard import Shard

RANKS, STEPS, FAILING_STEP = 3, 9, 3
PATIENCE = 120


class Interrupting:
    """Raises Ctrl-C inside `publish`, as that goes through it for the shards."""

    def __iter__(self):
        raise KeyboardInterrupt


@dataclass
class Trainer:
    """Each rank publishes its step's number. Rank 0 meets `fault` once, after the others sent it."""

    url: str
    model: str
    fault: str = "bad meta"
    gives_step: bool = True
    waiting: tuple[int, ...] = ()
    retries: bool = False
    renames: bool = False
    reconnects: bool = False
    errors: list[list[str]] = field(default_factory=lambda: [[] for _ in range(RANKS)])
    sent: threading.Semaphore = field(default_factory=lambda: threading.Semaphore(0))

    def run(self):
        """Returns the steps that were saved."""
        with reshard.connect(self.url) as store, ThreadPoolExecutor(RANKS) as pool:
            store.configure(self.model, retain=100)
            list(pool.map(self.rank, range(RANKS)))
            saved = [set(store.get(self.model, "w", it).tolist()) for it in store.versions(self.model)]
        assert all(len(steps) == 1 for steps in saved), saved
        return [steps.pop() for steps in saved]

    def open(self, store, rank, array):
        run = f"launch-{len(self.errors[rank]) if self.renames else 0}"
        shards = [Shard("w", array, (rank,), (RANKS,))]
        return store.writer(self.model, shards, rank=rank, world_size=RANKS, run=run, timeout=PATIENCE)

    def rank(self, rank):
        store, array = reshard.connect(self.url), np.zeros(1, np.int64)
        writer, step, faulty = self.open(store, rank, array), 1, rank == 0
        while step <= STEPS:
            array[:] = step
            fault = self.fault if faulty and step == FAILING_STEP else None
            faulty &= fault is None
            try:
                self.publish(writer, rank, step, fault)
            except (reshard.Error, KeyboardInterrupt, MemoryError) as error:
                self.errors[rank].append(str(error))
                if not self.gives_step and len(self.errors[rank]) == 3:
                    return
                if self.reconnects:
                    store = reshard.connect(self.url)
                writer = self.open(store, rank, array)
                step -= self.retries
            step += 1
        writer.close(PATIENCE)

    def publish(self, writer, rank, step, fault):
        if fault is not None:
            assert all(self.sent.acquire(timeout=PATIENCE) for _ in range(RANKS - 1))
        if fault == "abandon":
            writer.abandon("out of memory")
            raise MemoryError
        if fault == "fence":
            with reshard.connect(self.url) as other:
                other.writer(self.model, [Shard("w", np.zeros(RANKS, np.int64))]).close()
        commit = writer.publish(
            Interrupting() if fault == "Ctrl-C" else None,
            step=step if self.gives_step else None,
            meta=float("nan") if fault == "bad meta" else None,
            timeout=PATIENCE,
        )
        if rank > 0 and step == FAILING_STEP:
            self.sent.release()
        if fault == "timeout":
            raise reshard.Timeout("the caller stopped waiting for a commit that goes on to succeed")
        if rank in self.waiting:
            commit.wait(PATIENCE)


@pytest.mark.parametrize(
    "habits",
    [
        {},
        {"fault": "Ctrl-C"},
        {"fault": "abandon"},
        {"fault": "fence"},
        {"retries": True},
        {"renames": True},
        {"reconnects": True},
        {"waiting": (0, 1, 2)},
        {"waiting": (0,)},
        {"waiting": (1,)},
        {"waiting": (0, 1, 2), "fault": "timeout"},
        {"waiting": (0, 1, 2), "fault": "timeout", "retries": True},
    ],
    ids=str,
)
def test_ranks_that_give_steps_meet_again(cluster, model, habits):
    saved = Trainer(cluster.url, model, **habits).run()
    assert saved[-4:] == [6, 7, 8, 9]


@pytest.mark.parametrize(
    "habits",
    [
        {},
        {"fault": "Ctrl-C"},
        {"fault": "abandon"},
        {"retries": True},
        {"renames": True},
        {"reconnects": True},
    ],
    ids=str,
)
def test_ranks_that_are_apart_and_give_no_steps_are_all_told_what_to_do(cluster, model, habits):
    trainer = Trainer(cluster.url, model, gives_step=False, **habits)
    assert trainer.run() == [1, 2]
    assert all("`step=`" in errors[-1] for errors in trainer.errors)


@pytest.mark.parametrize("habits", [{}, {"fault": "abandon"}, {"retries": True}], ids=str)
def test_ranks_that_fail_at_one_step_need_no_steps(cluster, model, habits):
    saved = Trainer(cluster.url, model, gives_step=False, waiting=(0, 1, 2), **habits).run()
    assert saved == [it for it in range(1, STEPS + 1) if it != FAILING_STEP or "retries" in habits]


def open_two(store, model):
    def open_rank(rank):
        return store.writer(
            model, [Shard("w", np.zeros(1), (rank,), (2,))], rank=rank, world_size=2, run="run"
        )

    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(open_rank, range(2)))


def test_a_trainer_that_goes_back_to_a_checkpoint_skips_nothing(store, model):
    first, second = open_two(store, model)
    first.abandon("the loss is NaN")
    with pytest.raises(reshard.Conflict):
        second.publish(step=50).wait()
    with pytest.raises(reshard.Conflict):
        second.publish(step=51)
    commits = [writer.publish(step=40) for writer in open_two(store, model)]
    assert [commit.wait() for commit in commits] == [1, 1]


def test_a_skipped_publish_is_caught_by_its_step(store, model):
    writers = open_two(store, model)
    for commit in [writer.publish(step=step) for step, writer in enumerate(writers)]:
        with pytest.raises(reshard.InvalidArgument, match="step 0 and step 1"):
            commit.wait()
    assert store.versions(model) == []
