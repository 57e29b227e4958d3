"""The real job should sync within 10 s. It can't if a host needs more bytes than its link carries by then.

These tests count bytes and read no clock, so one that passes shows only that the link is not in the way.
"""

import json
import subprocess

import ml_dtypes
import numpy as np
import pytest
from conftest import COMMAND
from known import known_bug

from reshard import Shard

#: What the median link of docs/reference/performance.md, at 127 MB/s, carries in 10 s.
LINK_BYTES = 127_000_000 * 10
SHAPE = (2048, 2048)
MISSES = known_bug("sync-misses-ten-seconds", AssertionError, "the link is too slow")


@pytest.fixture(scope="module")
def demand() -> int:
    """The size of all that the real job's busiest reader host reads."""
    plan = subprocess.check_output([*COMMAND, "plan", "halvard-real", "--json"])
    return json.loads(plan)["link_bytes"]["reader_in"]


class Job:
    """A small model that changes as the real job's does, and a reader of half of its columns."""

    def __init__(self, store, model):
        self._random = np.random.default_rng(0)
        weights = self._draw()
        self._bits = weights.view(np.uint16)
        self._view = np.zeros_like(weights[:, : SHAPE[1] // 2])
        self._writer = store.writer(model, [Shard("w", weights)])
        self._reader = store.reader(model, [Shard("w", self._view, (0, 0), SHAPE)])

    def _draw(self) -> np.ndarray:
        return self._random.normal(scale=0.02, size=SHAPE).astype(ml_dtypes.bfloat16)

    def sync(self) -> float:
        """Return the bytes that the reader receives, as a share of its view."""
        self._reader.fetch(self._writer.publish().wait())
        assert np.array_equal(self._view.view(np.uint16), self._bits[:, : SHAPE[1] // 2])
        return self._reader.last_read.received_bytes / self._view.nbytes

    def step(self, share: float) -> float:
        """Change that share of the elements as the benchmark's "steps" do, and sync."""
        changed = self._random.random(SHAPE) < share
        count = np.count_nonzero(changed)
        odds = [0.85] + [0.13 / 6] * 6 + [0.02 / 120] * 120
        steps = self._random.choice(np.arange(1, 128), count, p=odds) * self._random.choice([-1, 1], count)
        self._bits[changed] += steps.astype(np.uint16)
        return self.sync()

    def redraw(self) -> float:
        """Replace every weight, and sync."""
        self._bits[...] = self._draw().view(np.uint16)
        return self.sync()


@MISSES
def test_the_link_carries_the_first_version_in_ten_seconds(store, model, demand):
    assert Job(store, model).sync() * demand <= LINK_BYTES, "the link is too slow"


@MISSES
def test_the_link_carries_weights_that_are_drawn_anew_in_ten_seconds(store, model, demand):
    job = Job(store, model)
    job.sync()
    assert job.redraw() * demand <= LINK_BYTES, "the link is too slow"


@pytest.mark.parametrize("share", [0.02, 0.1, 0.3, pytest.param(0.6, marks=MISSES)])
def test_the_link_carries_a_step_in_ten_seconds(store, model, demand, share):
    job = Job(store, model)
    job.sync()
    # The least of three, in case a busy machine makes one step come whole.
    received = min(job.step(share) for _ in range(3))
    assert received > 0
    assert received * demand <= LINK_BYTES, "the link is too slow"
