"""A cluster inside a Ray job, on three of Ray's nodes that share this machine."""

import os
import runpy
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import ray
from ray.cluster_utils import Cluster
from schedulers import client, s3
from schedulers.network import ROOT, isolated, needs, processes, run, until

import reshard
import reshard.ray

from . import safe_setenv

DRIVER = """
import pathlib, signal, ray, reshard.ray
ray.init()
with reshard.ray.cluster():
    pathlib.Path("started").touch()
    signal.pause()
"""
DRIVER_WITH_AN_ARCHIVE = """
import pathlib, signal, ray, reshard.ray
from schedulers import client, s3
ray.init()
only_the_last = {"RESHARD_JOB_ARCHIVE_EVERY": "0"}
with reshard.ray.cluster(archive=s3.ARCHIVE, models=[client.MODEL], environment=only_the_last) as url:
    client.publish(reshard.connect(url), 1)
    pathlib.Path("published").touch()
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
    safe_setenv.preload(".")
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

    with subprocess.Popen([sys.executable, "-c", DRIVER_WITH_AN_ARCHIVE]) as driver:
        until("the job has published", Path("published").exists)
        driver.kill()
    until("the nodes have stopped", lambda: not processes("reshard"))
    again = []
    for index, folder in enumerate(sorted(Path("folders").iterdir())):
        command = f". {folder}/job.env; reshard job node --again --index {index} --until-input-ends"
        again.append(subprocess.Popen(command, shell=True, stdin=subprocess.PIPE))
    run("sh", "-c", f". {folder}/job.env; reshard job url >/dev/null && reshard job finish")
    assert s3.versions(client.MODEL) == [1]
    for node in again:
        node.communicate(b"delete\n")
    assert not leftovers()

    # This process would end with the Ray node that it has joined.
    others.sort(key=lambda it: it.node_id == ray.get_runtime_context().get_node_id())
    nodes = [it.node_id for it in [*others, machines.head_node]]
    with reshard.ray.cluster(nodes, archive=s3.ARCHIVE, models=[example["MODEL"], client.MODEL]) as url:
        with reshard.connect(url) as store:
            weights = store.get(example["MODEL"], "w", version=3)
            assert (weights[::50] == 3).all() and weights.sum() == weights[::50].sum()
            client.check(store, 1)
            # Ray's memory monitor may kill any actor.
            actors = [it["Pid"] for it in ray._private.state.actors().values() if it["State"] == "ALIVE"]
            assert len(actors) == 3
            for actor in actors:
                os.kill(actor, signal.SIGKILL)
            machines.remove_node(others[0], allow_graceful=False)
            (founder,) = processes("job", "--index=0")
            os.kill(founder, signal.SIGKILL)
            until("the founder's node is gone", lambda: len(processes("node", "--advertise")) == 2)
            shutil.rmtree(next(Path("folders").glob("*-0")))
            client.publish(store, 2)
            client.check(store, 1)
            client.check(store, 2)
        assert len(list(Path("folders").iterdir())) == 2
        broken_pipes = []
        signal.signal(signal.SIGPIPE, lambda *_: broken_pipes.append(True))
    assert not broken_pipes, "a driver with the default handler would have died"
    assert not [*Path("folders").iterdir(), *processes("reshard")]
    assert s3.versions(client.MODEL) == [1, 2]
