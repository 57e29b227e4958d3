"""Trainers that open a new writer after a failure, as the docs say. No version may hold two steps."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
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
    waiting: tuple[int, ...] = ()
    retries: bool = False
    renames: bool = False
    reconnects: bool = False
    launch: str = ""
    errors: list[list[str]] = field(default_factory=lambda: [[] for _ in range(RANKS)])
    sent: threading.Semaphore = field(default_factory=lambda: threading.Semaphore(0))
    timed_out: threading.Event = field(default_factory=threading.Event)

    def run(self):
        """Returns the steps that were saved."""
        with reshard.connect(self.url) as store, ThreadPoolExecutor(RANKS) as pool:
            store.configure(self.model, retain=100)
            self.launch = store.launch()
            list(pool.map(self.rank, range(RANKS)))
            saved = [set(store.get(self.model, "w", it).tolist()) for it in store.versions(self.model)]
        assert all(len(steps) == 1 for steps in saved), saved
        return [steps.pop() for steps in saved]

    def open(self, store, rank, array):
        run = f"run-{len(self.errors[rank]) if self.renames else 0}"
        shards = [Shard("w", array, (rank,), (RANKS,))]
        return store.writer(
            self.model, shards, rank=rank, world_size=RANKS, launch=self.launch, run=run, timeout=PATIENCE
        )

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
                if self.reconnects:
                    store = reshard.connect(self.url)
                writer = self.open(store, rank, array)
                step -= self.retries
            step += 1
        writer.close(PATIENCE)

    def publish(self, writer, rank, step, fault):
        if self.fault == "timeout" and rank > 0 and step == FAILING_STEP:
            assert self.timed_out.wait(PATIENCE)
        elif fault not in (None, "timeout"):
            assert all(self.sent.acquire(timeout=PATIENCE) for _ in range(RANKS - 1))
        if fault == "abandon":
            writer.abandon("out of memory")
            raise MemoryError
        if fault == "fence":
            subprocess.check_call([sys.executable, "-m", "reshard", "fence", self.model, "--url", self.url])
        commit = writer.publish(
            Interrupting() if fault == "Ctrl-C" else None,
            step=step,
            meta=float("nan") if fault == "bad meta" else None,
            timeout=PATIENCE,
        )
        if rank > 0 and step == FAILING_STEP:
            self.sent.release()
        if fault == "timeout":
            # The commit goes on to succeed, but this rank has stopped waiting for it.
            try:
                commit.wait(0)
            finally:
                self.timed_out.set()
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


def train_in_epochs(store, model, epoch, failing_step, failures, *, first=0, retries=False, skips=False):
    """Give each version's steps, and what ended each rank. Only rank 0 waits for commits, and only it fails.

    The ranks reopen after any error, unless it is one of the `skips`, and stop once they can't.
    `epoch` may be the lengths of the epochs in turn.
    """
    launch, last_commits = store.launch(), {}
    steps = [step for length in np.atleast_1d(epoch) for step in range(length)]

    def train(rank):
        array, writer, step, to_fail = np.zeros(1, np.int64), None, first, failures * (rank == 0)
        shards = [Shard("w", array, (rank,), (2,))]
        while step < failing_step + 40:
            array[:] = step
            try:
                writer = writer or store.writer(
                    model, shards, rank=rank, world_size=2, launch=launch, timeout=PATIENCE
                )
            except reshard.InvalidArgument as error:
                return str(error)
            try:
                meta = None
                if to_fail and step >= failing_step:
                    meta, to_fail = float("nan"), to_fail - 1
                given = steps[step % len(steps)]
                commit = last_commits[rank] = writer.publish(step=given, meta=meta, timeout=PATIENCE)
                if rank == 0:
                    commit.wait(PATIENCE)
            except reshard.Error as error:
                if not (skips and "the writer is still open" in str(error)):
                    writer = None
                    if retries:
                        continue
            step += 1
        return "finished"

    store.configure(model, retain=100)
    with ThreadPoolExecutor(2) as pool:
        ends = list(pool.map(train, range(2)))
    # Closing the store would raise a failure that nobody has seen.
    for commit in last_commits.values():
        with suppress(reshard.Error):
            commit.wait(PATIENCE)
    return [set(store.get(model, "w", it).tolist()) for it in store.versions(model)], ends


@pytest.mark.parametrize(
    ("epoch", "failing_step", "failures"),
    [(1, 0, 1), (1, 5, 1), (2, 0, 2), (3, 0, 3), (3, 1, 1), (3, 2, 1), (6, 4, 3), ((10, 1, 10), 9, 1)],
    ids=str,
)
@pytest.mark.parametrize("habits", [{}, {"skips": True}, {"retries": True}], ids=str)
def test_steps_that_begin_again_end_the_launch_and_pair_no_two_epochs(
    store, model, epoch, failing_step, failures, habits
):
    """Each failure leaves such ranks one more step apart."""
    saved, ends = train_in_epochs(store, model, epoch, failing_step, failures, **habits)
    assert all(len(steps) == 1 and max(steps) < np.max(epoch) for steps in saved), saved
    assert len(saved) >= min(failing_step, np.max(epoch))
    assert all("the launch is over" in it and "store.launch()" in it for it in ends), ends


def test_a_job_that_was_resumed_gets_over_failures_in_a_row(store, model):
    saved, _ = train_in_epochs(store, model, 30, 18, 3, first=17, skips=True)
    assert all(len(steps) == 1 for steps in saved) and max(saved[-1]) >= 28, saved


@pytest.mark.parametrize("habits", [{}, {"fault": "abandon"}, {"retries": True}], ids=str)
def test_ranks_that_fail_at_one_step_lose_no_other(cluster, model, habits):
    saved = Trainer(cluster.url, model, waiting=(0, 1, 2), **habits).run()
    assert saved == [it for it in range(1, STEPS + 1) if it != FAILING_STEP or "retries" in habits]


def open_two(store, model, launch=None):
    launch = launch or store.launch()

    def open_rank(rank):
        shards = [Shard("w", np.zeros(1), (rank,), (2,))]
        return store.writer(model, shards, rank=rank, world_size=2, launch=launch, timeout=PATIENCE)

    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(open_rank, range(2)))


def save(writers, step):
    (version,) = {commit.wait(PATIENCE) for commit in [writer.publish(step=step) for writer in writers]}
    return version


def assert_over(store, model, launch, cause):
    """Each rank is refused at once, even alone."""
    for rank in 1, 0:
        with pytest.raises(reshard.InvalidArgument, match=f"the launch is over.*{cause}.*store.launch"):
            store.writer(model, [], rank=rank, world_size=2, launch=launch, timeout=PATIENCE)


@pytest.mark.parametrize("others_wait", [True, False])
@pytest.mark.parametrize("checkpoints", [(41, 31, 21, 11), (50, 50, 50, 50), (0, 0, 0, 0)], ids=str)
def test_a_trainer_goes_back_to_checkpoints_in_new_launches(store, model, checkpoints, others_wait):
    writers = open_two(store, model)
    assert save(writers, 49) == 1
    for step in 50, *checkpoints[:-1]:
        commit = writers[1].publish(step=step)
        with pytest.raises(reshard.InvalidArgument, match="meta"):
            writers[0].publish(step=step, meta=float("nan"))
        with pytest.raises(reshard.Conflict):
            commit.wait(PATIENCE) if others_wait else writers[1].publish(step=step + 1)
        writers = open_two(store, model)
    assert save(writers, checkpoints[-1]) == 2


@pytest.mark.parametrize(("step", "cause"), [(4, "step 4 after step 5"), (5, "step 5 twice")])
@pytest.mark.parametrize("when", ["at once", "in a new writer", "after the group's end", "in a bad call"])
def test_a_step_that_falls_or_repeats_ends_the_launch_for_good(store, model, step, cause, when):
    launch = store.launch()
    writers = open_two(store, model, launch)
    assert save(writers, 5) == 1
    if when == "in a new writer":
        writers = open_two(store, model, launch)
    elif when == "after the group's end":
        writers[1].close(PATIENCE)
    is_bad = when == "in a bad call"
    with pytest.raises(reshard.InvalidArgument, match="meta" if is_bad else cause):
        writers[0].publish(step=step, meta=float("nan") if is_bad else None)
    with pytest.raises(reshard.InvalidArgument, match=cause):
        writers[0].publish(step=6)
    assert_over(store, model, launch, cause)
    assert save(open_two(store, model), step) == 2


def test_a_fall_lets_the_publish_before_it_commit(store, model):
    launch = store.launch()
    first, second = open_two(store, model, launch)
    commit = first.publish(step=5)
    with pytest.raises(reshard.Timeout):
        first.publish(step=0, timeout=0)
    with pytest.raises(reshard.InvalidArgument, match="step 0 after step 5"):
        store.writer(model, [], rank=0, world_size=2, launch=launch)
    assert second.publish(step=5).wait(PATIENCE) == commit.wait(PATIENCE) == 1


def test_a_rank_that_has_heard_of_no_failure_may_retry_in_a_new_writer(store, model):
    """Its ranks have agreed on the failure among themselves."""
    launch = store.launch()
    first, second = open_two(store, model, launch)
    second.publish(step=5)
    with pytest.raises(reshard.InvalidArgument, match="meta"):
        first.publish(step=5, meta=float("nan"))
    assert save(open_two(store, model, launch), 5) == 1


@pytest.mark.parametrize("failures", [1000, 5000])
def test_a_trainer_that_reopens_after_many_failed_steps_goes_on(store, model, failures):
    launch, first = store.launch(), 2**62
    for writer in open_two(store, model, launch):
        for step in range(first, first + failures):
            with pytest.raises(reshard.Error):
                writer.publish(step=step, meta=float("nan"))
    assert save(open_two(store, model, launch), first + failures) == 1


def test_a_left_out_publish_is_caught_by_its_step(store, model):
    writers = open_two(store, model)
    save(writers, 0)
    for commit in [writer.publish(step=step) for step, writer in enumerate(writers, 1)]:
        with pytest.raises(reshard.InvalidArgument, match="step 1 and step 2"):
            commit.wait()
    assert store.versions(model) == [1]


def test_ranks_that_begin_at_different_steps_never_commit(store, model):
    launch = store.launch()
    for steps in (9, 0), (9, 9):
        writers = open_two(store, model, launch)
        for commit in [writer.publish(step=step) for step, writer in zip(steps, writers, strict=True)]:
            with pytest.raises(reshard.InvalidArgument, match=r"First steps must be equal.*store\.launch"):
                commit.wait(PATIENCE)
    assert store.versions(model) == []


def test_a_launch_outlasts_many_launches_of_other_models(store, model):
    launch = store.launch()
    save(open_two(store, model, launch), 1)
    for _ in range(20):
        open_two(store, f"{model}-checkpoints")
    assert save(open_two(store, model, launch), 2) == 2


def test_the_run_is_a_label_and_rank_0s_counts(store, model):
    launch = store.launch()

    def publish(rank):
        shards = [Shard("w", np.zeros(1), (rank,), (2,))]
        with store.writer(model, shards, rank=rank, world_size=2, launch=launch, run=f"run {rank}") as writer:
            return writer.publish(step=1).wait(PATIENCE)

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(publish, range(2))) == [1, 1]
    assert store.info(model).run == "run 0"


def test_several_ranks_must_say_which_step_they_publish(store, model):
    first, second = open_two(store, model)
    waiting = first.publish(step=1)
    with pytest.raises(reshard.InvalidArgument, match="add `step=`"):
        second.publish()
    with pytest.raises(reshard.Conflict, match=r"rank 1.*add `step=`"):
        waiting.wait(PATIENCE)
    assert store.versions(model) == []


def test_a_version_number_stands_for_the_step(store, model):
    writers = open_two(store, model)
    assert [commit.wait(PATIENCE) for commit in [writer.publish(version=5) for writer in writers]] == [5, 5]
    for commit in [writer.publish(version=6 + rank) for rank, writer in enumerate(writers)]:
        with pytest.raises(reshard.InvalidArgument, match="disagree on `version`"):
            commit.wait(PATIENCE)
    assert store.versions(model) == [5]


RANK_1 = """
import sys, numpy as np, reshard
model, launch = sys.argv[1:]
shards = [reshard.Shard("w", np.zeros(1), (1,), (2,))]
with reshard.connect().writer(model, shards, rank=1, world_size=2, launch=launch) as writer:
    writer.publish(step=5)
"""


def test_a_restarted_rank_is_refused_until_rank_0_draws_a_new_launch(store, model):
    def publish_with_a_new_process(launch):
        with subprocess.Popen([sys.executable, "-c", RANK_1, model, launch]) as rank:
            try:
                shards = [Shard("w", np.zeros(1), (0,), (2,))]
                with store.writer(model, shards, rank=0, world_size=2, launch=launch) as writer:
                    version = writer.publish(step=5).wait(PATIENCE)
                assert rank.wait(PATIENCE) == 0
                return version
            finally:
                rank.kill()

    launch = store.launch()
    assert publish_with_a_new_process(launch) == 1
    command = [sys.executable, "-c", RANK_1, model, launch]
    restarted = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert "InvalidArgument" in restarted.stderr and "admits no new process" in restarted.stderr
    assert publish_with_a_new_process(store.launch()) == 2
