"""One of two JAX processes, of which the second leaves a fetch, comes late to one, and pauses the first."""

import os
import signal
import sys
import time
from unittest import mock

import jax
import numpy as np
import pytest
from jax.experimental.multihost_utils import process_allgather

import reshard
from reshard import _jax_votes
from reshard.jax import Subscriber

url, model, port, process = sys.argv[1:]
coordinator = f"127.0.0.1:{port}"
jax.distributed.initialize(
    coordinator, 2, int(process), cluster_detection_method="deactivate", coordinator_bind_address=coordinator
)
store, weights = reshard.connect(url), np.ones(8, np.float32)
subscriber = Subscriber(store, model, {"w": jax.numpy.array(weights)})
first_pid = int(process_allgather(np.int32(os.getpid()))[0])


def meet():
    """A collective of the job's own, which would pair with any that a fetch had left behind."""
    assert process_allgather(np.int32(process)).tolist() == [0, 1]


if process == "0":
    store.writer(model, [reshard.Shard("w", weights)]).publish().wait()
meet()

for step in ("reshard.Reader.stage", "reshard.Staged.apply"):
    if process == "0":
        with pytest.raises(reshard.Unavailable, match="process 1 failed: KeyboardInterrupt"):
            subscriber.fetch()
    else:
        with mock.patch(step, side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
            subscriber.fetch()
    meet()
    assert subscriber.fetch()[0] == 1

# The second comes only after the first has given up, and doesn't wait for its own version.
for turn, options in (("0", {"timeout": 1}), ("1", {"after": 1})):
    if process == turn:
        with pytest.raises(reshard.Timeout):
            subscriber.fetch(**options)
    meet()
assert subscriber.fetch()[0] == 1

# The first has JAX's key-value store.
meet()
if process == "1":
    os.kill(first_pid, signal.SIGSTOP)
    with pytest.raises(reshard.Timeout):
        subscriber.fetch(timeout=1)
    os.kill(first_pid, signal.SIGCONT)
meet()
if process == "0":
    with pytest.raises(reshard.Timeout, match="process 1 failed"):
        subscriber.fetch()

# The first is paused once it has passed the call, for longer than the timeout by the second's clock.
write, pauses_s = _jax_votes._write, []


def write_and_pause(key, note, client):
    write(key, note, client)
    if key.endswith("/1.1"):
        client.blocking_key_value_get(key.removesuffix("1.1") + _jax_votes.VERDICT, 200_000)
        os.kill(first_pid, signal.SIGSTOP)
        pauses_s.append(1000)
        time.sleep(1)
        os.kill(first_pid, signal.SIGCONT)


clock = mock.Mock(monotonic=lambda: time.monotonic() + sum(pauses_s), sleep=time.sleep)
with mock.patch.multiple(_jax_votes, _write=write_and_pause, time=clock):
    assert subscriber.fetch(timeout=200)[0] == 1
assert len(pauses_s) == int(process)

assert subscriber.fetch()[0] == subscriber.fetch()[0] == 1
keys = jax._src.distributed.global_state.client.key_value_dir_get("reshard/")
assert 0 < len({key.rpartition("/")[0] for key, _ in keys}) <= 2, keys
print("passed")
