"""One rank of `reshard bench`, through the Python API. bench/README.md has the protocol.

reshard bench halvard --rank-command "$(which python) $PWD/bench/scripts/python_rank.py"
"""

import json
import math
import os
import random
import sys
import time
from collections.abc import Iterator
from typing import Any

# Hundreds of ranks share one machine, and none of them multiplies matrices.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

import reshard
from reshard._dtypes import numpy_dtype

# How many elements' data is made at a time.
BATCH_ELEMENTS = 1 << 16
# The share of a version's changes that falls on elements that change in every version.
RESTLESS_SHARE = 1 / 16


def scramble(keys: np.ndarray, *salts: int) -> np.ndarray:
    """A random function of 64-bit keys. Salts mix in one after another."""
    for salt in salts:
        keys = (keys + np.uint64(salt)) * np.uint64(0xD6E8FEB86659FD93)
        keys ^= keys >> np.uint64(32)
    return keys


def uniform(keys: np.ndarray, salt: int) -> np.ndarray:
    """A number between 0 and 1 for each key."""
    return (scramble(keys, salt, 0) >> np.uint64(11)) / 2**53


def generations(keys: np.ndarray, version: int, shares: list[float]) -> np.ndarray:
    """How often each element has changed by `version`."""
    restless, phases = min(shares) * RESTLESS_SHARE, uniform(keys, 1)
    moved = sum(shares[min(step, len(shares) - 1)] - restless for step in range(version - 1))
    calm = np.floor((moved + phases) / (1 - restless))
    return np.where(phases < 1 - restless, calm, version).astype(np.uint64)


def steps(keys: np.ndarray) -> np.ndarray:
    """Each element's step: 1 (85%), 2 to 7 (13%) or 8 to 127 (2%), with either sign."""
    sizes = np.interp(uniform(keys, 2), [0, 0.85, 0.98, 1], [1, 2, 8, 128]).astype(np.int64)
    return np.where(uniform(keys, 3) < 0.5, sizes, -sizes).view(np.uint64)


def weights(keys: np.ndarray) -> np.ndarray:
    """Normal numbers, by the Box-Muller transform."""
    normal: np.ndarray = np.sqrt(-2 * np.log1p(-uniform(keys, 4))) * np.cos(math.tau * uniform(keys, 5))
    return normal * 0.02


class Part:
    """One box of several like tensors, with an array for each."""

    def __init__(self, spec: dict[str, Any], data: dict[str, Any]) -> None:
        self.spec, self.data = spec, data
        shares = data["entry_fractions"].get(str(spec["entry"]), data["changed_fraction"])
        self.shares = shares if isinstance(shares, list) else [shares]
        self.indices = spec["first"] + spec["step"] * np.arange(spec["count"], dtype=np.uint64)
        self.arrays = np.zeros((spec["count"], *spec["size"]), numpy_dtype(spec["dtype"]))
        self.bits = self.arrays.reshape(spec["count"], math.prod(spec["size"])).view(
            f"u{self.arrays.itemsize}"
        )
        positions = np.zeros((), np.uint64)
        for length, start, size in zip(spec["shape"], spec["offset"], spec["size"], strict=True):
            positions = positions[..., None] * np.uint64(length) + np.arange(
                start, start + size, dtype=np.uint64
            )
        self.positions = positions.ravel()

    def shards(self) -> Iterator[reshard.Shard]:
        for at, index in enumerate(self.indices):
            name = self.spec["name"].replace("{i}", str(index))
            yield reshard.Shard(name, self.arrays[at, ...], self.spec["offset"], self.spec["shape"])

    def batches(self, version: int) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Yield pieces of the arrays' bits, each with what it should be in `version`."""
        step = max(1, BATCH_ELEMENTS // max(1, len(self.positions)))
        for at in range(0, len(self.indices), step):
            tensors = scramble(self.indices[at : at + step, None], self.data["seed"], self.spec["entry"])
            keys = tensors + self.positions
            changes = generations(keys, version, self.shares)
            if self.data["changes"] == "steps":
                values = weights(keys).astype(self.arrays.dtype).view(self.bits.dtype) + changes * steps(keys)
            else:
                values = scramble(scramble(keys, 6, 0) + changes, 0, 0)
            yield self.bits[at : at + step], values.astype(self.bits.dtype)

    def changed_elements(self, version: int, earlier: int | None) -> int:
        if earlier is None:
            return self.bits.size
        pairs = zip(self.batches(version), self.batches(earlier), strict=True)
        return sum(int(np.count_nonzero(new != old)) for (_, new), (_, old) in pairs)


class Rank:
    """Each method follows the order of the same name, and returns the answer."""

    def __init__(self, setup: dict[str, Any]) -> None:
        self.model, self.place, self.timeout = setup["model"], setup["writer"], setup["timeout_s"]
        self.store = reshard.connect(
            node=not setup["no_node"], delta=not setup["no_delta"], timeout=self.timeout
        )
        self.parts = [Part(spec, setup["data"]) for spec in setup["parts"]]
        self.data, self.reading = setup["data"], setup["reader"]
        self.failed, self.reported_bytes = False, 0
        self.checked: int | None = None

    def open(self) -> object:
        shards = [shard for part in self.parts for shard in part.shards()]
        if self.place:
            self.writer = self.store.writer(self.model, shards, **self.place, timeout=self.timeout)
        else:
            if (assume := self.reading["starts_with"]) is not None:
                self.fill(assume, is_right=True)
                self.checked = assume
            self.reader = self.store.reader(self.model, shards, assume=assume, timeout=self.timeout)
        return "ready"

    def prepare(self, version: int) -> object:
        if self.place or self.checked is None:
            self.fill(version)
            return "ready"
        dice = random.Random(f"{self.data['seed']} {self.reading['rank']} {version}")
        lot, arrays = dice.random(), [part.bits for part in self.parts if part.bits.size]
        if lot < self.data["spoiled_fraction"] / 2:
            self.fill(version)
        elif lot < self.data["spoiled_fraction"] and arrays:
            bits = dice.choice(arrays)
            bits.flat[dice.randrange(bits.size)] ^= 1
        return "ready"

    def fill(self, version: int, *, is_right: bool = False) -> None:
        """Give a writer the version's bits, and a reader their complement unless it `is_right`."""
        self.step = version
        for part in self.parts:
            for bits, expected in part.batches(version):
                bits[:] = expected if self.place or is_right else ~expected

    def publish(self, at_ns: int) -> object:
        time.sleep(max(0, at_ns - time.monotonic_ns()) / 1e9)
        called = time.monotonic_ns()
        commit = self.writer.publish(step=self.step, timeout=self.timeout)
        returned = time.monotonic_ns()
        version = commit.wait(self.timeout, saved=False)
        times = {"called_ns": called, "returned_ns": returned, "committed_ns": time.monotonic_ns()}
        return {"published": {"version": version, **times}}

    def read(self, version: int, wait: bool) -> object:
        answer("ready")
        self.failed, called = True, time.monotonic_ns()
        which = {"after": version - 1} if wait else {"version": version}
        try:
            with self.reader.stage(**which, lease=True, timeout=self.timeout) as staged:
                arrived = time.monotonic_ns()
                got = staged.apply()
                applied = time.monotonic_ns()
        except reshard.Error as error:
            return {"read_failed": {"error": str(error)}}
        if got != version:
            return {"read_failed": {"error": f"got version {got} in place of {version}"}}
        self.failed = False
        return {"read": {"called_ns": called, "staged_ns": arrived, "applied_ns": applied}}

    def check(self, version: int) -> object:
        found = dict.fromkeys(["verified_bytes", "wrong_bytes", "changed_bytes", "changed_elements"], 0)
        if not self.failed:
            for part, counted in zip(self.parts, self.reading["counted"], strict=True):
                for bits, expected in part.batches(version):
                    found["verified_bytes"] += bits.nbytes
                    found["wrong_bytes"] += int(np.count_nonzero((bits ^ expected).view(np.uint8)))
                changed = part.changed_elements(version, self.checked) if counted else 0
                found["changed_elements"] += changed
                found["changed_bytes"] += changed * part.bits.itemsize
            self.checked = version
        received = self.store.traffic().received - self.reported_bytes
        self.reported_bytes += received
        return {"checked": {**found, "received_bytes": received}}


def answer(reply: object) -> None:
    print(json.dumps(reply), flush=True)


def main() -> None:
    rank = Rank(json.loads(sys.stdin.readline()))
    orders = {
        follow.__name__: follow for follow in (rank.open, rank.prepare, rank.publish, rank.read, rank.check)
    }
    answer("ready")
    for line in sys.stdin:
        order = json.loads(line)
        [(name, arguments)] = [(order, {})] if isinstance(order, str) else order.items()
        answer(orders[name](**arguments))


if __name__ == "__main__":
    main()
