"""A call that changes the catalog fails only for a true reason."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import reshard

from .rig import PATIENCE


def test_a_pin_that_keeps_moving_can_always_be_pinned(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    store, trainer = cluster.connect(), cluster.connect()
    store.configure("m", retain=1)
    writer = trainer.writer("m", [reshard.Shard("w", np.zeros(16, np.int32))])

    def train(steps):
        for _ in range(steps):
            writer.publish(pin="best", move_pin=True).wait(timeout=PATIENCE)

    def release():
        while not training.done():
            store.pin("m", "best", "release", move=True, timeout=PATIENCE)

    train(1)
    with ThreadPoolExecutor(4) as pool:
        training = pool.submit(train, 150)
        for call in [pool.submit(release) for _ in range(3)] + [training]:
            call.result()
