"""A worker that polls, on a link where staging outlasts both a poll and the gap between versions."""

import numpy as np
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, shell

WORKER = """
import asyncio
reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1 << 19, np.uint32))])
async def poll():
    try:
        async with asyncio.timeout(0.2):
            return await reshard.to_thread(reader.fetch, after=0)
    except TimeoutError:
        return None
0"""


@known_bug("cancelled-polls-starve")
def test_a_loop_of_cancelled_reads_gets_a_version(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    host, weights = cluster.hosts[2], np.zeros(1 << 19, np.uint32)
    # A version takes a second.
    shell(f"tc qdisc add dev {host.link} root tbf rate 16mbit burst 64k latency 50ms")
    worker, random = Remote(host), np.random.default_rng(0)
    assert worker(WORKER) == "0"
    with cluster.connect().writer("m", [reshard.Shard("w", weights)]) as writer:
        for _ in range(60):
            weights[:] = random.integers(1 << 32, size=weights.size)
            version = writer.publish().wait(timeout=PATIENCE)
            if (answer := worker("asyncio.run(poll())")) != "None":
                break
    assert answer == str(version)
