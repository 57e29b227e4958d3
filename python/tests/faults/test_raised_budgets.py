"""Restarting full stores in turn, each with a larger budget."""

import signal

import pytest
from known import known_bug

import reshard

from .rig import publish, within


@known_bug("raising-the-disk-budget-hangs-the-restart")
def test_the_check_passes_between_the_restarts(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], ["--disk", "24MiB"]).up()
    store, first = cluster.connect(), cluster.hosts[1]
    with pytest.raises(reshard.Full):
        for step in range(100):
            publish(store, f"m{step}", step, size=1 << 20)
    first.stop(signal.SIGTERM)
    cluster.flags = ["--disk", "1GiB"]
    first.start()
    assert within(15, cluster.is_healthy)
