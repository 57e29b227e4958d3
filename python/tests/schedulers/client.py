"""A trainer or a worker. Usage: client.py publish|check STEP..."""

import sys

import numpy as np

import reshard

MODEL, SIZE, WAIT_S = "steps", 1 << 16, 200


def weights_at(step):
    weights = np.arange(SIZE, dtype=np.int32)
    weights[::50] += step
    return weights


def publish(store, step):
    with store.writer(MODEL, [reshard.Shard("w", weights_at(step))], timeout=WAIT_S) as writer:
        assert writer.publish(timeout=WAIT_S).wait(timeout=WAIT_S) == step


def check(store, step):
    weights = np.empty(SIZE, np.int32)
    with store.reader(MODEL, [reshard.Shard("w", weights)]) as reader:
        reader.fetch(step, timeout=WAIT_S)
    assert np.array_equal(weights, weights_at(step))
    print("has version", step)


if __name__ == "__main__":
    with reshard.connect(timeout=WAIT_S) as store:
        for step in sys.argv[2:]:
            {"publish": publish, "check": check}[sys.argv[1]](store, int(step))
