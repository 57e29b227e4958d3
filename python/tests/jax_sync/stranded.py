"""One of two JAX processes, of which the second never joins a fetch."""

import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import jax
import numpy as np
import pytest

import reshard
from reshard.jax import Subscriber

url, model, port, process, fault = sys.argv[1:]
coordinator = f"127.0.0.1:{port}"
jax.distributed.initialize(
    coordinator, 2, int(process), cluster_detection_method="deactivate", coordinator_bind_address=coordinator
)
store, weights = reshard.connect(url), np.ones(8, np.float32)
subscriber = Subscriber(store, model, {"w": jax.numpy.array(weights)})
if process == "1":
    if fault == "interrupted":
        with (
            mock.patch("reshard.Reader.stage", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            subscriber.fetch()
    threading.Event().wait()
store.writer(model, [reshard.Shard("w", weights)]).publish().wait()
fetch = ThreadPoolExecutor().submit(subscriber.fetch, timeout=1 if fault == "absent" else None)
has_raised = wait([fetch], 10).done and isinstance(fetch.exception(), reshard.Error)
print("passed" if has_raised else "blocked", flush=True)
os._exit(0)
