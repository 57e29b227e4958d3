"""A LoRA adapter over a pinned base.

The base is published once, and pinned so that it is never deleted. The adapter is a small model of its own,
and each of its versions names the base that it was trained on. Run `reshard up` first.
"""

import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import reshard
from reshard import Shard

WIDTH, RANK, STEPS = 256, 4, 20

random = np.random.default_rng(0)
inputs = random.standard_normal((64, WIDTH), np.float32)
base = random.standard_normal((WIDTH, WIDTH), np.float32) / WIDTH**0.5
targets = inputs @ base + inputs[:, :1]

store = reshard.connect()
before = store.latest("adapter") or 0


def train(base_pin: str) -> float:
    with store.writer("base", [Shard("w", base)]) as writer:
        writer.publish(pin=base_pin)

    down = random.standard_normal((WIDTH, RANK), np.float32) / WIDTH**0.5
    up = np.zeros((RANK, WIDTH), np.float32)
    with store.writer("adapter", [Shard("w.down", down), Shard("w.up", up)]) as writer:
        for step in range(1, STEPS + 1):
            gradient = inputs.T @ (inputs @ (base + down @ up) - targets) / targets.size
            down -= 2 * gradient @ up.T
            up -= 2 * down.T @ gradient
            writer.publish(step=step, meta={"base": base_pin})
    return loss(base, down, up)


def serve() -> float:
    weights = np.empty((WIDTH, WIDTH), np.float32)
    down, up = np.empty((WIDTH, RANK), np.float32), np.empty((RANK, WIDTH), np.float32)
    base_reader = store.reader("base", [Shard("w", weights)])
    adapter_reader = store.reader("adapter", [Shard("w.down", down), Shard("w.up", up)])
    version, step, loaded = before, 0, None
    while step < STEPS:
        with adapter_reader.stage(after=version, timeout=60) as staged:
            # The base moves only when the adapter needs another one.
            if staged.meta["base"] != loaded:
                loaded = staged.meta["base"]
                base_reader.fetch(loaded)
            version, step = staged.apply(), staged.info.step
        print(f"step {step}: {staged.info.nbytes} bytes of adapter, loss {loss(weights, down, up):.3f}")
    return loss(weights, down, up)


def loss(weights: np.ndarray, down: np.ndarray, up: np.ndarray) -> float:
    return float(np.mean((inputs @ (weights + down @ up) - targets) ** 2))


pin = f"base-{uuid.uuid4().hex[:8]}"
with ThreadPoolExecutor(2) as pool:
    trained, served = pool.submit(train, pin), pool.submit(serve)
    assert trained.result() == served.result()
store.unpin("base", pin)
