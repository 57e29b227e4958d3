"""What a `Timeout` gives as its cause."""

import pytest

import reshard

from .rig import PATIENCE, publish


def test_a_timeout_quotes_no_failure_that_is_over(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, voter = cluster.connect(), cluster.hosts[0]
    publish(store, "m", 1)
    voter.stop()
    with pytest.raises(reshard.Timeout, match="last failure"):
        store.latest("m", timeout=1)
    voter.start()
    assert store.latest("m", timeout=PATIENCE) == 1
    with pytest.raises(reshard.Timeout) as raised:
        store.hold("m", after=1, timeout=0.2)
    assert "last failure" not in str(raised.value)
