"""Versions that wait for a dead bucket, and another model's publishes that find the stores full."""

import numpy as np
import pytest

import reshard

from .rig import PATIENCE

MIB = 1 << 20
#: The stores' limit, the gap between the bytes that change, and the MiB that can't fit and that then do.
CASES = {
    "shared base": ("--disk", 8, 10, 8.3),
    "closed writer": ("--disk", 8, 12, 11),
    "dense": ("--disk", 1, 11.7, 11.2),
    "memory": ("--store-memory", 1, 12.5, 8),
}


@pytest.mark.parametrize("case", CASES)
def test_due_versions_yield_only_to_a_publish_that_then_fits(make_cluster, monkeypatch, case):
    limit, gap, hopeless_mib, fitting_mib = CASES[case]
    # Nothing listens there.
    bucket = {"ENDPOINT_URL": "http://127.0.0.1:9", "ALLOW_HTTP": "true", "REGION": "us-east-1"}
    for name, value in (bucket | {"ACCESS_KEY_ID": "k", "SECRET_ACCESS_KEY": "s"}).items():
        monkeypatch.setenv(f"AWS_{name}", value)
    store = make_cluster(["voter", "store"], [limit, "16MiB"]).up().connect()
    random, durability = np.random.default_rng(0), "memory" if case == "memory" else "disk"
    store.configure("theirs", retain=1, durability=durability, archive="s3://bucket/theirs", archive_every=1)
    store.configure("ours", durability=durability)
    weights = random.integers(0, 256, 4 * MIB, np.uint8)
    theirs = store.writer("theirs", [reshard.Shard("w", weights)])
    for _ in range(3):
        weights[::gap] = random.integers(0, 256, weights.size // gap, np.uint8)
        theirs.publish().wait(PATIENCE)
    if case == "closed writer":
        # Its chains can then be compacted, and need no room for that afterwards.
        theirs.close()

    def publish(mib: float) -> int:
        array = random.integers(0, 256, int(mib * MIB), np.uint8)
        with store.writer("ours", [reshard.Shard("w", array)]) as writer:
            return writer.publish().wait(PATIENCE)

    with pytest.raises(reshard.Full):
        publish(hopeless_mib)
    assert store.versions("theirs") == [1, 2, 3]
    assert publish(fitting_mib) == 1
    assert store.versions("theirs") == [3]
