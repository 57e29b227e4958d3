"""A job deletes its folders only if all that it has saved is archived."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from conftest import running
from known import known_bug

import reshard

from . import client, s3
from .client import MODEL
from .network import GATEWAY, isolated, needs, processes, run, until
from .test_slurm import CLIENT, Slurm

needs_slurm = needs("slurmctld", "slurmd", "sbatch", "munged", "weed")


def archive_only_the_last(host):
    s3.start(host)
    s3.make_bucket()
    os.environ.update(RESHARD_JOB_ARCHIVE=s3.ARCHIVE, RESHARD_JOB_MODELS=MODEL, RESHARD_JOB_ARCHIVE_EVERY="0")


@needs("weed")
@isolated
def test_a_trainer_that_outlives_its_job_saves_nothing_more():
    archive_only_the_last("127.0.0.1")
    shards = [reshard.Shard("w", client.weights_at(1))]
    with running() as cluster, reshard.connect(cluster.url) as store:
        run("reshard", "job", "resume")
        writer, other = store.writer(MODEL, shards), store.writer("other", shards)
        store.pin(MODEL, writer.publish().wait(), "best")
        run("reshard", "job", "finish")
        other.publish().wait()
        store.configure("other", archive=s3.ARCHIVE)
        for change in [
            lambda: writer.publish().wait(),
            lambda: other.publish().wait(),
            lambda: store.writer(MODEL, shards),
            lambda: store.revert(MODEL, 1),
            lambda: store.pin(MODEL, 1, "last"),
            lambda: store.unpin(MODEL, "best"),
            lambda: store.remove(MODEL, 1),
        ]:
            with pytest.raises(reshard.Conflict, match="job finish"):
                change()
        run("reshard", "job", "finish")
        client.check(store, 1)
        assert s3.versions(MODEL) == store.versions(MODEL) == [1]


@needs_slurm
@isolated
def test_a_command_keeps_its_cluster_though_slurm_calls_its_host_down():
    slurm = Slurm()
    script = f"""{CLIENT} publish 1; touch published; until [[ -e go ]]; do sleep 0.1; done
        {CLIENT} check 1; touch checked"""
    slurm.submit("cluster.sbatch", script)
    until("the job has published", Path("published").exists)
    network = run(*slurm.hosts[0].enter, "readlink", "/proc/self/ns/net").strip()
    (slurmd,) = (it for it in processes("slurmd", "-D") if os.readlink(f"/proc/{it}/ns/net") == network)
    os.kill(slurmd, signal.SIGKILL)
    run("scontrol", "update", "nodename=host0", "state=down", "reason=silent")
    # Nothing must happen, so there is no condition to wait for.
    time.sleep(15)
    assert all(list(host.root.glob("var/tmp/*/job.env")) for host in slurm.hosts)
    Path("go").touch()
    until("the command has read its version", Path("checked").exists)


@known_bug("slurm-job-hangs-after-losing-its-first-host")
@needs_slurm
@isolated
def test_a_job_that_loses_its_first_host_ends():
    slurm = Slurm()
    slurm.submit("cluster.sbatch", "touch started; sleep infinity")
    until("the command runs", Path("started").exists)
    slurm.hosts.pop(0).lose_power()
    run("scontrol", "update", "nodename=host0", "state=down", "reason=silent")
    deadline = time.monotonic() + 15
    while run("squeue", "--noheader", "--states=RUNNING"):
        assert time.monotonic() < deadline, "the job keeps its other hosts"
        time.sleep(0.2)


@needs_slurm
@isolated
def test_a_wrapped_trainer_gets_the_grace():
    slurm = Slurm()
    archive_only_the_last(GATEWAY)
    Path("trainer").write_text(f"""trap 'touch told' TERM; touch training
        until [[ -e save ]]; do sleep 0.1; done; {CLIENT} publish 3""")
    job = slurm.submit(
        "cluster.sbatch", f"{CLIENT} publish 1; {CLIENT} publish 2; bash trainer; echo trained"
    )
    until("the job trains", Path("training").exists)
    run("scancel", job)
    until("the job archives", lambda: Path("told").exists() and 2 in s3.versions(MODEL))
    Path("save").touch()
    slurm.finish(job)
    assert s3.versions(MODEL)[-1] == 3
    assert not slurm.leftovers()


@needs_slurm
@isolated
def test_a_job_whose_cluster_is_silent_keeps_its_folders():
    slurm = Slurm(2)
    script = "touch started; until [[ -e go ]]; do sleep 0.1; done; exit 3"
    job = slurm.submit("cluster.sbatch", script, "--nodes=2")
    until("the command runs", Path("started").exists)
    (node,) = processes("node", "host1:7400")
    os.kill(node, signal.SIGSTOP)
    Path("go").touch()
    until("the other node has ended", lambda: not processes("node", "host0:7400"))
    subprocess.run(["kill", "-CONT", str(node)])
    assert slurm.finish(job)[0] == 3
    assert all(list(host.root.glob("var/tmp/*/job.env")) for host in slurm.hosts)
