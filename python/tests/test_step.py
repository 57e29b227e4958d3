"""`publish(step=)`."""

import numpy as np
import pytest

import reshard
from reshard import Shard

WEIGHTS = [Shard("w", np.zeros(4, np.float32))]


def test_without_a_launch_a_step_is_any_integer_and_need_not_grow(store, model):
    with store.writer(model, WEIGHTS) as writer:
        for step in [400, 400, 0, -3, np.int32(7), 2**63 - 1, -(2**63), None]:
            assert store.info(model, writer.publish(step=step).wait()).step == step


@pytest.mark.parametrize("step", [1.0, "1", True, 2**63])
def test_other_steps_are_refused(store, model, step):
    with store.writer(model, WEIGHTS) as writer, pytest.raises(reshard.InvalidArgument, match="step must be"):
        writer.publish(step=step)
