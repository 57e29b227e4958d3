"""Ranks of two launches that have one run name."""

import subprocess
import sys

import pytest

from .rig import PATIENCE, Remote, until, within

OPEN = """
shards = [reshard.Shard("w", np.full(1, {value}), ({rank},), (2,))]
writer = reshard.connect().writer("m", shards, rank={rank}, world_size=2, run="job", timeout={timeout})
writer.publish(step=1).wait()"""
TORCHRUN = {"TORCHELASTIC_RUN_ID": "none", "TORCHELASTIC_RESTART_COUNT": "0", "WORLD_SIZE": "2"}
TORCHRUN |= {"TORCHELASTIC_MAX_RESTARTS": "0"}


def waiting(cluster):
    """The ranks that each opening group lacks."""
    groups = cluster.status().get("groups", ())
    return sorted(it["waiting_for"] for it in groups if it["phase"] == "opening")


@pytest.mark.parametrize("own_name", ["localhost", "10.98.0.1"])
def test_launches_with_different_masters_commit_no_mix(make_cluster, own_name):
    cluster = make_cluster(["voter"] * 3).up()
    first, second, third = cluster.hosts
    first.run("ip addr add 10.98.0.1/24 dev eth0")

    def start(host, rank, master, port, value):
        variables = TORCHRUN | {"GROUP_WORLD_SIZE": "2", "GROUP_RANK": str(rank), "RANK": str(rank)}
        variables |= {"MASTER_ADDR": master, "MASTER_PORT": str(port)}
        remote = Remote(host)
        remote(f"import os; os.environ.update({variables})\n0")
        remote.send(OPEN.format(rank=rank, value=value, timeout=10 * PATIENCE))
        return remote

    master = start(first, 0, own_name, 29500, 1)
    _strangers = start(second, 1, first.ip, 29501, 2), start(second, 1, third.ip, 29500, 3)
    until(lambda: waiting(cluster) == [[0], [0], [1]], "three launches that wait apart")
    partner = start(second, 1, first.ip, 29500, 1)
    assert [master.receive(), partner.receive()] == ["1", "1"]
    assert cluster.connect().get("m", "w").tolist() == [1, 1]


def test_ranks_that_drew_their_run_name_gather_whatever_their_masters(make_cluster):
    ranks = [Remote(host) for host in make_cluster(["voter"] * 2).up().hosts]
    for rank, remote in enumerate(ranks):
        variables = TORCHRUN | {"MASTER_ADDR": "localhost", "MASTER_PORT": str(29500 + rank)}
        remote(f"import os; os.environ.update({variables}); from reshard._writer import DrawnRun\n0")
        remote.send(OPEN.format(rank=rank, value=1, timeout=PATIENCE).replace('"job"', 'DrawnRun("job")'))
    assert [remote.receive() for remote in ranks] == ["1", "1"]


# What setproctitle does: it moves the variables, and overwrites the bytes that /proc shows.
SET_TITLE = """
import ctypes, os
os.environ.update(dict(os.environ))
start, end = map(int, open("/proc/self/stat").read().split()[49:51])
ctypes.memset(start, 0, end - start)
"""


@pytest.mark.parametrize("prelude", ["", SET_TITLE], ids=["plain", "titled"])
def test_a_rank_whose_torchrun_was_killed_stops_opening(make_cluster, prelude):
    cluster = make_cluster(["voter"] * 3).up()
    script = prelude + "import numpy as np, reshard" + OPEN.format(rank=1, value=1, timeout=PATIENCE)
    rank = [sys.executable, "-c", script]
    agent = f"import os, subprocess; subprocess.run({rank}, env=os.environ | {TORCHRUN})"
    process = cluster.hosts[0].popen([sys.executable, "-c", agent], stderr=subprocess.PIPE, text=True)
    until(lambda: waiting(cluster) == [[0]], "the rank")
    process.kill()
    assert "Conflict: the torchrun that started this rank has ended" in process.stderr.read()


def test_a_dead_ranks_opening_does_not_end_a_launch_that_is_gathering(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"] * 3, ["--threads", "2"]).up()
    host = cluster.hosts[3]
    old, first, second = ranks = [Remote(it) for it in cluster.of("bare")]
    for rank in ranks:
        rank.send(f"store = reshard.connect(timeout={PATIENCE})\nstore.latest('m', timeout={PATIENCE})")
    assert {it.receive() for it in ranks} == {"None"}

    def open_as(remote, rank):
        code = OPEN.format(rank=rank, value=1, timeout=5 * PATIENCE)
        remote.send(code.replace("reshard.connect()", "store"))

    def unacknowledged():
        return sum(int(line.split()[2]) for line in host.run("ss -Htn").splitlines())

    # The packets are lost on arrival, so the sender's kernel keeps sending them after its process has died.
    chain = f"chain i {{ type filter hook input priority 0; ip saddr {host.ip} drop; }}"
    for voter in cluster.of("voter"):
        voter.run("nft -f -", f"table ip lost {{ {chain}; }}")
    open_as(old, 0)
    within(0.5, unacknowledged)
    old.process.kill()
    old.process.wait()
    open_as(first, 0)
    until(lambda: waiting(cluster) == [[1]], "the new rank 0")
    for voter in cluster.of("voter"):
        voter.run("nft delete table ip lost")
    until(lambda: not unacknowledged(), "the old opening to arrive")
    open_as(second, 1)
    assert first.receive() == "1"
