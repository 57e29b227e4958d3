"""Trainers that open a new writer after a failure, as the docs say. No version may hold two steps."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np
import pytest
from known import known_bug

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
    #: The step at which the numbers that it gives as `step` begin again.
    new_epoch: int = STEPS + 1
    steps: int = STEPS
    failing_step: int = FAILING_STEP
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
        while step <= self.steps:
            array[:] = step
            fault = self.fault if faulty and step == self.failing_step else None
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
            step=step if step < self.new_epoch else step - self.new_epoch + 1,
            meta=float("nan") if fault == "bad meta" else None,
            timeout=PATIENCE,
        )
        if rank > 0 and step == self.failing_step:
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


def test_ranks_that_reopen_in_two_epochs_pair_no_steps_of_both(cluster, model):
    assert Trainer(cluster.url, model, failing_step=9, new_epoch=11, steps=20).run()[-2:] == [19, 20]


def train_in_epochs(store, model, epoch, failing_step, failures, *, first=0, retries=False, skips=False):
    """Give each version's steps, and the errors. Only rank 0 waits for commits, and only it fails.

    The ranks reopen after any error, unless it is one of the `skips`.
    `epoch` may be the lengths of the epochs in turn.
    """
    opening, errors, last_commits = threading.Barrier(2), [], {}
    steps = [step for length in np.atleast_1d(epoch) for step in range(length)]

    def train(rank):
        array, writer, step, to_fail = np.zeros(1, np.int64), None, first, failures * (rank == 0)
        was_skipped = False
        while step < failing_step + 40:
            array[:] = step
            if writer is None:
                try:
                    # The other rank hears of no skip, so this one then opens alone.
                    if not was_skipped:
                        opening.wait(PATIENCE)
                except threading.BrokenBarrierError:
                    return
                shards = [Shard("w", array, (rank,), (2,))]
                writer = store.writer(model, shards, rank=rank, world_size=2, run="run", timeout=PATIENCE)
            try:
                meta = None
                if to_fail and step >= failing_step:
                    meta, to_fail = float("nan"), to_fail - 1
                given = steps[step % len(steps)]
                commit = last_commits[rank] = writer.publish(step=given, meta=meta, timeout=PATIENCE)
                if rank == 0:
                    commit.wait(PATIENCE)
            except reshard.Error as error:
                errors.append(cause := str(error))
                was_skipped = "the writer is still open" in cause
                if not (skips and was_skipped):
                    writer = None
                    if retries and "count `step` across epochs" not in cause:
                        continue
            step += 1
        opening.abort()
        if writer is not None:
            # The other rank may still be skipping, and needs the group for that.
            with suppress(reshard.Error):
                last_commits[rank].wait(PATIENCE)
            writer.abandon("the job is over")

    store.configure(model, retain=100)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(train, range(2)))
    # Closing the store would raise a failure that nobody has seen.
    for commit in last_commits.values():
        try:
            commit.wait(PATIENCE)
        except reshard.Error as error:
            errors.append(str(error))
    saved = [set(store.get(model, "w", it).tolist()) for it in store.versions(model)]
    return saved, errors


@pytest.mark.parametrize(
    ("epoch", "failing_step", "failures"),
    [
        *[(3, 4, 1), (3, 5, 1), (3, 6, 1), (4, 6, 1), (5, 8, 1), (3, 4, 3), (6, 10, 3), (10, 15, 5)],
        *[(2, 4, 2), ((10, 2, 10), 10, 1), ((10, 2, 10), 8, 1)],
        pytest.param((10, 1, 10), 9, 1, marks=known_bug("failures-in-a-row-mix-epochs")),
    ],
)
@pytest.mark.parametrize("skips", [False, True])
def test_short_epochs_pair_no_steps_when_only_one_rank_waits(
    store, model, epoch, failing_step, failures, skips
):
    """Each failure leaves such ranks one more step apart. Both stop once either has done its steps."""
    saved, errors = train_in_epochs(store, model, epoch, failing_step, failures, skips=skips)
    assert len(saved) >= failing_step and all(len(steps) == 1 for steps in saved), saved
    has_recovered = max(saved[-1]) > failing_step + 30
    is_an_epoch_apart = failures == epoch
    assert has_recovered or (is_an_epoch_apart and any("count `step` across epochs" in it for it in errors))


@pytest.mark.parametrize(("epoch", "failing_step", "failures"), [(3, 4, 3), (5, 7, 5)])
@pytest.mark.parametrize("skips", [False, True])
def test_ranks_that_retry_their_steps_pair_no_two_epochs(store, model, epoch, failing_step, failures, skips):
    saved, _ = train_in_epochs(store, model, epoch, failing_step, failures, retries=True, skips=skips)
    assert len(saved) >= failing_step and all(len(steps) == 1 for steps in saved), saved


def test_a_job_that_was_resumed_near_the_end_of_an_epoch_gets_over_a_failure(store, model):
    saved, errors = train_in_epochs(store, model, 20, 18, 1, first=17, skips=True)
    assert all(len(steps) == 1 for steps in saved) and max(saved[-1]) > 50, (saved, errors)


@pytest.mark.parametrize("habits", [{}, {"fault": "abandon"}, {"retries": True}], ids=str)
def test_ranks_that_fail_at_one_step_lose_no_other(cluster, model, habits):
    saved = Trainer(cluster.url, model, waiting=(0, 1, 2), **habits).run()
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


@pytest.mark.parametrize("others_wait", [True, False])
@pytest.mark.parametrize("checkpoints", [(41, 31, 21, 11), (50, 50, 50, 50)], ids=str)
def test_a_trainer_goes_back_to_checkpoints_again_and_again(store, model, checkpoints, others_wait):
    writers = open_two(store, model)
    assert [commit.wait(PATIENCE) for commit in [writer.publish(step=49) for writer in writers]] == [1, 1]
    for step in 50, *checkpoints[:-1]:
        commit = writers[1].publish(step=step)
        with pytest.raises(reshard.InvalidArgument, match="meta"):
            writers[0].publish(step=step, meta=float("nan"))
        with pytest.raises(reshard.Conflict):
            commit.wait(PATIENCE) if others_wait else writers[1].publish(step=step + 1)
        writers = open_two(store, model)
    commits = [writer.publish(step=checkpoints[-1]) for writer in writers]
    assert [commit.wait(PATIENCE) for commit in commits] == [2, 2]


class TwoRanks:
    """Each publishes its training step, and gives that step's place in the epoch as `step`."""

    def __init__(self, store, model, epoch, good_steps):
        self.store, self.model, self.epoch = store, model, epoch
        self.writers = open_two(store, model)
        for at in good_steps:
            self.save(at)

    def publish(self, rank, at, **options):
        shards = [Shard("w", np.full(1, float(at)), (rank,), (2,))]
        return self.writers[rank].publish(shards, step=at % self.epoch, timeout=PATIENCE, **options)

    def save(self, at):
        commits = [self.publish(rank, at) for rank in range(2)]
        try:
            version = commits[0].wait(PATIENCE)
        finally:
            commits[1].wait(PATIENCE)
        assert self.store.get(self.model, "w", version).tolist() == [at, at]

    def fail(self, fault, places):
        """Rank 0 fails. Rank 1 has sent its step, and hears of that at the next. Both then reopen."""
        commit = self.publish(1, places[1])
        if fault == "close":
            self.writers[0].close(PATIENCE)
        else:
            with pytest.raises(reshard.InvalidArgument, match="meta"):
                self.publish(0, places[0], meta=float("nan"))
        with pytest.raises(reshard.Conflict):
            self.publish(1, places[1] + 1)
        with pytest.raises(reshard.Conflict):
            commit.wait(PATIENCE)
        self.writers = open_two(self.store, self.model)


@pytest.mark.parametrize("epoch", [10, 1000])
def test_ranks_that_go_back_and_fail_again_at_the_turn_of_an_epoch_meet_in_one(store, model, epoch):
    ranks = TwoRanks(store, model, epoch, range(epoch - 4, epoch - 1))
    ranks.fail("close", [epoch - 1] * 2)
    ranks.fail("close", [epoch - 2] * 2)
    ahead = ranks.publish(1, epoch)
    with pytest.raises(reshard.Conflict, match="was skipped"):
        ranks.publish(0, epoch - 1).wait(PATIENCE)
    assert ranks.publish(0, epoch).wait(PATIENCE) == ahead.wait(PATIENCE) == 4
    assert store.get(model, "w", 4).tolist() == [epoch, epoch]


@pytest.mark.parametrize(
    ("failures", "resumed"),
    [
        ([("close", (999, 999))], 999),
        ([("meta", (997, 997)), ("meta", (998, 999))], 999),
        pytest.param([("close", (1000, 1000))], 1000, marks=known_bug("level-ranks-are-ended", certain=True)),
    ],
    ids=str,
)
def test_ranks_that_resume_at_one_step_at_the_turn_of_an_epoch_go_on(store, model, failures, resumed):
    first = failures[0][1][0]
    ranks = TwoRanks(store, model, 1000, range(first - 3, first))
    for fault, places in failures:
        ranks.fail(fault, places)
    for at in range(resumed, resumed + 3):
        ranks.save(at)


@pytest.mark.parametrize("failures", [1000, 5000])
def test_a_trainer_that_reopens_after_many_failed_steps_goes_on(store, model, failures):
    writers, first = open_two(store, model), 2**62
    for writer in writers:
        for step in range(first, first + failures):
            with pytest.raises(reshard.Error):
                writer.publish(step=step, meta=float("nan"))
    commits = [writer.publish(step=first + failures) for writer in open_two(store, model)]
    assert [commit.wait(PATIENCE) for commit in commits] == [1, 1]


def test_a_skipped_publish_is_caught_by_its_step(store, model):
    writers = open_two(store, model)
    for commit in [writer.publish(step=step) for step, writer in enumerate(writers)]:
        with pytest.raises(reshard.InvalidArgument, match="step 0 and step 1"):
            commit.wait()
    assert store.versions(model) == []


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


RESTARTED_RANK = """
import sys, numpy as np, reshard
model, *steps = sys.argv[1:]
array = np.zeros(1, np.int64)
shards = [reshard.Shard("w", array, (1,), (2,))]
with reshard.connect().writer(model, shards, rank=1, world_size=2, run="job") as writer:
    for step in map(int, steps):
        array[:] = step
        writer.publish(step=step)
"""


def test_a_restarted_rank_catches_up_with_a_survivor_that_saw_no_error(store, model):
    for own, others in ((5, ["5"]), (6, ["4", "5", "6"])):
        with subprocess.Popen([sys.executable, "-c", RESTARTED_RANK, model, *others]) as rank:
            try:
                shards = [Shard("w", np.full(1, own), (0,), (2,))]
                with store.writer(model, shards, rank=0, world_size=2, run="job", timeout=PATIENCE) as writer:
                    version = writer.publish(step=own).wait(PATIENCE)
                assert rank.wait(PATIENCE) == 0
            finally:
                rank.kill()
        assert store.get(model, "w", version).tolist() == [own, own]
