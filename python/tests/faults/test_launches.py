"""Ranks of two launches that have one run name."""

import subprocess
import sys

from .rig import PATIENCE, Remote, until

OPEN = """
shards = [reshard.Shard("w", np.full(1, {value}), ({rank},), (2,))]
writer = reshard.connect().writer("m", shards, rank={rank}, world_size=2, run="job", timeout={timeout})
writer.publish(step=1).wait()"""
TORCHRUN = {"TORCHELASTIC_RUN_ID": "none", "TORCHELASTIC_RESTART_COUNT": "0", "WORLD_SIZE": "2"}


def waiting(cluster):
    """The ranks that each opening group lacks."""
    groups = cluster.status().get("groups", ())
    return sorted(it["waiting_for"] for it in groups if it["phase"] == "opening")


def test_launches_with_different_masters_commit_no_mix(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    first, second, third = cluster.hosts

    def start(host, rank, master, port, value):
        variables = TORCHRUN | {"GROUP_WORLD_SIZE": "2", "GROUP_RANK": str(rank), "RANK": str(rank)}
        variables |= {"MASTER_ADDR": master, "MASTER_PORT": str(port)}
        remote = Remote(host)
        remote(f"import os; os.environ.update({variables})\n0")
        remote.send(OPEN.format(rank=rank, value=value, timeout=10 * PATIENCE))
        return remote

    master = start(first, 0, "localhost", 29500, 1)
    _strangers = start(second, 1, first.ip, 29501, 2), start(second, 1, third.ip, 29500, 3)
    until(lambda: waiting(cluster) == [[0], [0], [1]], "three launches that wait apart")
    partner = start(second, 1, first.ip, 29500, 1)
    assert [master.receive(), partner.receive()] == ["1", "1"]
    assert cluster.connect().get("m", "w").tolist() == [1, 1]


def test_a_rank_whose_torchrun_was_killed_stops_opening(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    rank = [
        sys.executable,
        "-c",
        "import numpy as np, reshard" + OPEN.format(rank=1, value=1, timeout=PATIENCE),
    ]
    agent = f"import os, subprocess; subprocess.run({rank}, env=os.environ | {TORCHRUN})"
    process = cluster.hosts[0].popen([sys.executable, "-c", agent], stderr=subprocess.PIPE, text=True)
    until(lambda: waiting(cluster) == [[0]], "the rank")
    process.kill()
    assert "Conflict: the torchrun that started this rank has ended" in process.stderr.read()
