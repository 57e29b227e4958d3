"""A trainer and a reader that run through a trial, and judge every answer."""

import itertools
import threading
import time

import numpy as np
from hosts import WAIT_SECONDS, until

import reshard

MODEL = "policy"
WORDS = 1 << 16
# Retention keeps only the last few versions, so every tenth is pinned.
PIN_EVERY = 10
PAUSE_SECONDS = 0.1


def first_bytes():
    """What version 1, which is pinned, consists of."""
    return np.ones(WORDS, np.int64).tobytes()


class Load:
    def __init__(self, site, *, may_lose):
        self.site = site
        self.may_lose = may_lose
        self.steps = {}  # The step that each version was acknowledged or read with.
        self.pinned = []
        self.acknowledged = 0
        self.reads = 0
        self.reader_url = None  # That of the cluster which acknowledged the last version.
        self.may_fall = False  # Whether the next restore has nothing that tells of the last numbers.
        self.errors = []
        self.wrong = []
        self.stopping = threading.Event()
        self.threads = [threading.Thread(target=work, daemon=True) for work in (self._train, self._read)]
        for thread in self.threads:
            thread.start()

    def _connect(self, role):
        return reshard.connect(self.site.url(role), node=False)

    def _note(self, version, step):
        if self.steps.setdefault(version, step) != step:
            self.wrong.append(f"version {version} was step {self.steps[version]}, and then step {step}")

    def _train(self):
        url, weights, writer = None, np.zeros(WORDS, np.int64), None
        for step in itertools.count(1):
            if self.stopping.wait(PAUSE_SECONDS):
                return
            weights[:] = step
            try:
                # A restore founds another cluster, for which the job starts again.
                if url != (current := self.site.url("writer")):
                    store, writer, url = self._connect("writer"), None, current
                    reader_url, is_first = self.site.url("reader"), True
                store = store or self._connect("writer")
                writer = writer or store.writer(MODEL, [reshard.Shard("w", weights)], timeout=WAIT_SECONDS)
                version = writer.publish(timeout=WAIT_SECONDS).wait(WAIT_SECONDS)
                if version <= self.acknowledged and not (is_first and self.may_fall):
                    self.wrong.append(f"version {version} was acknowledged after {self.acknowledged}")
                self._note(version, step)
                self.acknowledged, self.reader_url, is_first = version, reader_url, False
                if step % PIN_EVERY == 1:
                    store.pin(MODEL, version, f"step-{step}", timeout=WAIT_SECONDS)
                    self.pinned.append(version)
            except (reshard.Error, FileNotFoundError) as error:
                self.errors.append(f"publish: {error}")
                writer = None
                # A force ends the trainer's claim, and the guide has it start again.
                if self.may_lose and getattr(error, "code", None) == "launch_replaced":
                    store = None

    def _read(self):
        url, out = None, np.zeros(WORDS, np.int64)
        until("the first version", lambda: self.acknowledged)
        while not self.stopping.wait(PAUSE_SECONDS):
            if url != self.reader_url:
                url, newest = self.reader_url, 0
                reader = reshard.connect(url, node=False).reader(MODEL, [reshard.Shard("w", out)])
            least, before = max(newest, self.acknowledged), out.copy()
            try:
                newest = reader.fetch(timeout=WAIT_SECONDS)
            except reshard.Error as error:
                self.errors.append(f"fetch: {error}")
                if (out != before).any():
                    self.wrong.append(f"a fetch changed the array, and raised {error}")
                continue
            if newest < least or (out != out[0]).any():
                self.wrong.append(f"after version {least}, version {newest} read as {np.unique(out)}")
            self._note(newest, int(out[0]))
            self.reads += 1

    def advance(self):
        """Waits for another pinned version, and another read."""
        pins, reads = len(self.pinned), self.reads
        until("the load carries on", lambda: len(self.pinned) > pins and self.reads > reads)

    def makes_chains(self):
        """Whether the last pinned version is stored as a delta."""
        with self._connect("reader") as store:
            info = store.info(MODEL, self.pinned[-1], timeout=WAIT_SECONDS)
        return info.stored_bytes < info.nbytes / 2

    def stalls(self, seconds):
        """Whether nothing is committed for this long. One that was under way may still be acknowledged."""
        before = self.acknowledged
        time.sleep(seconds)
        return self.acknowledged <= before + 1

    def finish(self):
        """Reads every pinned version, and gives a line about the run."""
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        store, lost = self._connect("reader"), []
        for version in self.pinned:
            try:
                read = store.get(MODEL, "w", version=version, timeout=5 if self.may_lose else WAIT_SECONDS)
            except reshard.Error as error:
                lost.append(f"{version}: {error}")
                continue
            assert (read == self.steps[version]).all(), f"version {version} has other bytes"
        assert not self.wrong, self.wrong
        assert self.may_lose or not lost, lost
        return (
            f"{len(self.steps)} versions, {self.reads} reads, {len(self.errors)} errors, "
            f"{len(lost)} of {len(self.pinned)} pins lost"
        )
