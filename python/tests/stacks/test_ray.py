"""A cluster inside a Ray job, on three of Ray's nodes that share this machine."""

import os
import runpy
import subprocess
import sys
from pathlib import Path

import pytest
import ray
from ray.cluster_utils import Cluster
from schedulers import client, s3
from schedulers.network import ROOT, isolated, needs, processes, until

import reshard
import reshard.ray

DRIVER = """
import pathlib, signal, ray, reshard.ray
ray.init()
with reshard.ray.cluster():
    pathlib.Path("started").touch()
    signal.pause()
"""


def leftovers():
    return [*Path("folders").iterdir(), *Path("/run/sockets").iterdir(), *processes("reshard")]


@needs("weed")
@isolated
def test_a_job_brings_a_cluster_that_outlives_a_node_and_leaves_nothing():
    s3.start("127.0.0.1")
    Path("folders").mkdir()
    os.environ.update(RESHARD_JOB_DIR=os.path.abspath("folders"), RAY_TMPDIR="/run")
    size = {"num_cpus": 1, "object_store_memory": 10**8, "node_ip_address": "127.0.0.1"}
    machines = Cluster(True, head_node_args=size | {"include_dashboard": False})
    others = [machines.add_node(wait=False, **size) for _ in range(2)]
    machines.wait_for_nodes(timeout=client.WAIT_S)
    os.environ["RAY_ADDRESS"] = machines.address

    s3.make_bucket()
    sys.argv[1:] = [s3.ARCHIVE]
    example = runpy.run_path(str(ROOT / "deploy/ray/job.py"), run_name="__main__")
    assert example["version"] == example["STEPS"]
    assert not leftovers()
    for actor in [example["trainer"], *example["workers"]]:
        ray.kill(actor)

    with subprocess.Popen([sys.executable, "-c", DRIVER]) as driver:
        until("the cluster has started", Path("started").exists)
        assert len(list(Path("folders").iterdir())) == 3
        driver.kill()
    until("a killed job has left nothing", lambda: not leftovers())

    with pytest.raises(reshard.Unavailable, match="its actor's log"):
        reshard.ray.cluster(environment={"RESHARD_DISK": "much"}).__enter__()
    with pytest.raises(reshard.InvalidArgument, match="two or more"):
        reshard.ray.cluster([others[0].node_id]).__enter__()
    assert not leftovers()

    # This process would end with the Ray node that it has joined.
    others.sort(key=lambda it: it.node_id == ray.get_runtime_context().get_node_id())
    nodes = [it.node_id for it in [*others, machines.head_node]]
    with reshard.ray.cluster(nodes, archive=s3.ARCHIVE, models=[example["MODEL"], client.MODEL]) as url:
        with reshard.connect(url) as store:
            weights = store.get(example["MODEL"], "w", version=3)
            assert (weights[::50] == 3).all() and weights.sum() == weights[::50].sum()
            client.publish(store, 1)
            machines.remove_node(others[0], allow_graceful=False)
            until("the founder's node is gone", lambda: len(list(Path("folders").iterdir())) == 2)
            client.publish(store, 2)
            client.check(store, 1)
            client.check(store, 2)
        assert leftovers()
    assert not leftovers()
    assert s3.versions(client.MODEL) == [1, 2]
