"""One of two JAX processes that poll, of which the second has its version one poll later."""

import sys
from unittest import mock

import jax
import numpy as np
import pytest
from jax.experimental.multihost_utils import process_allgather

import reshard
from reshard.jax import Subscriber

url, model, port, process = sys.argv[1:]
coordinator = f"127.0.0.1:{port}"
jax.distributed.initialize(
    coordinator, 2, int(process), cluster_detection_method="deactivate", coordinator_bind_address=coordinator
)
store, trainer, weights = reshard.connect(url), reshard.connect(url), np.ones(1024, np.float32)
subscriber = Subscriber(store, model, {"w": jax.numpy.array(weights)})


def publish(version):
    process_allgather(np.int32(0))
    weights[:] = version
    if process == "0":
        trainer.writer(model, [reshard.Shard("w", weights)]).publish().wait()
    process_allgather(np.int32(0))


def stage_late(*arguments, **options):
    with stage(*arguments, **options) as staged:
        staged._native.set_aside()
    raise reshard.Timeout("the work goes on")


def miss_a_poll(after):
    own = stage_late if process == "1" else stage
    with mock.patch("reshard.Reader.stage", own), pytest.raises(reshard.Timeout):
        subscriber.fetch(after=after)


def fetch(after):
    version, tree = subscriber.fetch(after=after)
    assert np.array_equal(tree["w"], np.full_like(weights, version))
    return version


# A process that began again would find the second version.
stage = reshard.Reader.stage
publish(1)
miss_a_poll(0)
publish(2)
assert fetch(0) == 1

# The first catches up with the second, and keeps that work too.
if process == "0":
    with pytest.raises(reshard.Timeout):
        stage_late(subscriber._reader, after=1, lease=True)
publish(3)
with mock.patch("reshard.Staged.apply", side_effect=reshard.Timeout("late")), pytest.raises(reshard.Timeout):
    subscriber.fetch(after=1)
publish(4)
assert (fetch(1), fetch(3)) == (3, 4)
print("passed")
