"""The jobs of `deploy/slurm`, under a real Slurm with three hosts."""

import os
import signal
import subprocess
from pathlib import Path

from . import client, s3
from .network import GATEWAY, ROOT, Network, isolated, needs, processes, run, until

HOSTS = ["host0", "host1", "host2"]
CLIENT = f"python {client.__file__}"
SETTINGS = f"""
ClusterName=test
SlurmctldHost=gateway({GATEWAY})
AuthInfo=socket=FOLDER/munge.socket
StateSaveLocation=/run/slurmctld
SlurmdSpoolDir=/run/slurmd
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SchedulerParameters=batch_sched_delay=0,sched_interval=1
MessageTimeout=60
MpiDefault=none
NodeName=host[0-2] CPUs=2
PartitionName=all Nodes=ALL Default=YES
"""


class Slurm:
    def __init__(self):
        network = Network()
        self.hosts = [network.add_host(name) for name in HOSTS]
        Path("slurm.conf").write_text(SETTINGS.replace("FOLDER", os.getcwd()))
        os.environ["SLURM_CONF"] = os.path.abspath("slurm.conf")
        run("mungekey", "--keyfile=munge.key")
        files = [f"--{it}-file={os.getcwd()}/munge.{it}" for it in ("key", "log", "pid", "seed")]
        run("munged", "--force", f"--socket={os.getcwd()}/munge.socket", *files)
        with open("slurm.log", "w") as log:
            for command in [["slurmctld"], *([*host.enter, "slurmd"] for host in self.hosts)]:
                subprocess.Popen([*command, "-D"], stdout=log, stderr=log)
        until("the hosts are idle", lambda: subprocess.getoutput("sinfo -h -t idle -o %D%t") == "3idle")

    def submit(self, name, script, *flags, **variables):
        flags = ["--parsable", "--nodes=3", "--output=job-%j.log", *flags]
        command = ["sbatch", *flags, ROOT / "deploy/slurm" / name, "bash", "-ec", script]
        return run(*command, env=os.environ | variables).strip()

    def finish(self, job):
        """Wait for a job's end, and return its exit status and its output."""
        until("the job has ended", lambda: not run("squeue", "--noheader"))
        fields = dict(it.partition("=")[::2] for it in run("scontrol", "show", "job", job).split())
        return int(fields["ExitCode"].split(":")[0]), Path(f"job-{job}.log").read_text()

    def leftovers(self):
        files = [
            it
            for host in self.hosts
            for folder in ("var/tmp", "run/sockets")
            for it in host.root.glob(f"{folder}/*")
        ]
        return files + processes("reshard")


@needs("slurmctld", "slurmd", "sbatch", "munged", "weed")
@isolated
def test_a_job_brings_a_cluster_that_outlives_a_crash_and_leaves_nothing():
    slurm = Slurm()
    s3.start(GATEWAY)
    s3.make_bucket()
    os.environ.update(RESHARD_JOB_ARCHIVE=s3.ARCHIVE, RESHARD_JOB_MODELS=f"{client.MODEL},never-published")
    script = f"""srun -N1 -n1 {CLIENT} publish 1; touch published; until [[ -e killed ]]; do sleep 0.1; done
        srun -N1 -n1 {CLIENT} publish 2; srun {CLIENT} check 1 2
        until reshard status --check; do sleep 0.2; done; exit 3"""
    job = slurm.submit("cluster.sbatch", script, RESHARD_JOB_ARCHIVE_EVERY="0")
    until("the job has published", Path("published").exists)
    assert all(list(host.root.glob("var/tmp/*/extents")) for host in slurm.hosts)
    (founder,) = processes("node", "host0:7400")
    os.kill(founder, signal.SIGKILL)
    until("the node is back", lambda: set(processes("node", "host0:7400")) - {founder})
    Path("killed").touch()
    status, output = slurm.finish(job)
    assert (status, output.count("has version")) == (3, 6)
    assert s3.versions(client.MODEL) == [2]
    assert not slurm.leftovers()

    job = slurm.submit("cluster.sbatch", f"{CLIENT} check 2; {CLIENT} publish 3; sleep infinity")
    until("the next job has archived a version", lambda: s3.versions(client.MODEL) == [2, 3])
    run("scancel", job)
    slurm.finish(job)
    assert not slurm.leftovers()
