"""The jobs of `deploy/slurm`, under a real Slurm with a few hosts."""

import json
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
ProctrackType=proctrack/TRACKING
SelectType=select/cons_tres
SchedulerParameters=batch_sched_delay=0,sched_interval=1
MessageTimeout=60
MpiDefault=none
KillWait=200
NodeName=host[0-LAST] CPUs=2
PartitionName=all Nodes=ALL Default=YES
"""


class Slurm:
    def __init__(self, count=3, tracking="linuxproc", more=""):
        network = Network()
        self.hosts = [network.add_host(f"host{it}") for it in range(count)]
        settings = SETTINGS.replace("FOLDER", os.getcwd()).replace("LAST", str(count - 1))
        Path("slurm.conf").write_text(settings.replace("TRACKING", tracking) + more)
        os.environ["SLURM_CONF"] = os.path.abspath("slurm.conf")
        run("mungekey", "--keyfile=munge.key")
        files = [f"--{it}-file={os.getcwd()}/munge.{it}" for it in ("key", "log", "pid", "seed")]
        run("munged", "--force", f"--socket={os.getcwd()}/munge.socket", *files)
        with open("slurm.log", "w") as log:
            for command in [["slurmctld"], *([*host.enter, "slurmd"] for host in self.hosts)]:
                subprocess.Popen([*command, "-D"], stdout=log, stderr=log)
        until(
            "the hosts are idle", lambda: subprocess.getoutput("sinfo -h -t idle -o %D%t") == f"{count}idle"
        )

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
            if it not in host.files_at_boot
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

    (archived,) = json.loads(run("reshard", "archive", "ls", s3.ARCHIVE, "--json"))
    job = slurm.submit(
        "cluster.sbatch",
        f"env >variables; {CLIENT} check 2; {CLIENT} publish 3; touch third; sleep infinity",
        RESHARD_JOB_ARCHIVE_EVERY="0",
        RESHARD_JOB_IDS=archived["id"],
    )
    until("the next job has published", Path("third").exists)
    assert "RESHARD_JOB_IDS" not in Path("variables").read_text(), "a job that it submits would go back"
    run("scancel", job)
    slurm.finish(job)
    assert s3.versions(client.MODEL) == [2, 3]
    assert not slurm.leftovers()

    script = f"trap '' TERM; {CLIENT} publish 4; touch fourth; until [[ -e end ]]; do sleep 0.1; done"
    job = slurm.submit("cluster.sbatch", script, RESHARD_JOB_ARCHIVE_EVERY="0")
    until("a command that outlives SIGTERM has published", Path("fourth").exists)
    run("scancel", job)
    until("its version is archived within the grace", lambda: 4 in s3.versions(client.MODEL))
    Path("end").touch()
    slurm.finish(job)
    assert not slurm.leftovers()


@needs("slurmctld", "slurmd", "sbatch", "munged", "weed")
@isolated
def test_only_the_jobs_script_ends_its_nodes():
    slurm = Slurm()
    s3.start(GATEWAY)
    s3.make_bucket()
    os.environ.update(
        RESHARD_JOB_ARCHIVE=s3.ARCHIVE, RESHARD_JOB_MODELS=client.MODEL, RESHARD_JOB_ARCHIVE_EVERY="0"
    )
    script = f"""trap 'kill 0' EXIT; trap 'touch warned' USR2; sleep infinity & child=$!
        srun -N1 -n1 {CLIENT} publish 1; touch published; until [[ -e go ]]; do sleep 0.1 || true; done
        kill $child; wait $child || [[ $? == 143 ]]  # The warning was for this script alone.
        until reshard status --check; do sleep 0.2; done; {CLIENT} check 1; {CLIENT} publish 2"""
    job = slurm.submit("cluster.sbatch", script, f"--export={','.join(os.environ)}")
    until("the job has published", Path("published").exists)
    nodes = [processes("node", f"{host}:7400") for host in HOSTS]
    for name in "USR1", "INT", "TERM", signal.SIGRTMIN + 1:
        run("scancel", f"--signal={name}", job)
    run("scancel", "--signal=USR2", "--batch", job)
    until("the command has been warned", Path("warned").exists)

    # srun ends a step like this when its host reboots.
    steps = dict(it.split() for it in run("squeue", "--steps", "-h", "--format=%j@%N %i").splitlines())
    run("scancel", "--signal=KILL", steps["reshard@host2"])
    until("the node is back", lambda: set(processes("node", "host2:7400")) - set(nodes[2]))
    assert [processes("node", f"{host}:7400") for host in HOSTS[:2]] == nodes[:2]
    assert len(list(slurm.hosts[2].root.glob("var/tmp/*/extents"))) == 1
    Path("go").touch()
    slurm.finish(job)
    assert s3.versions(client.MODEL) == [2]
    assert not slurm.leftovers()


@needs("slurmctld", "slurmd", "sbatch", "munged")
@isolated
def test_the_end_of_an_arrays_task_leaves_its_sibling_alone():
    slurm = Slurm(4)
    script = f"""{CLIENT} publish 1; touch published$SLURM_ARRAY_TASK_ID
        until [[ -e go$SLURM_ARRAY_TASK_ID ]]; do sleep 0.1; done
        {CLIENT} check 1; touch read$SLURM_ARRAY_TASK_ID"""
    job = slurm.submit("cluster.sbatch", script, "--nodes=2", "--array=0-1")
    until("both have published", lambda: len(list(Path().glob("published?"))) == 2)
    Path("go1").touch()
    until("a task has ended", lambda: len(run("squeue", "--noheader", "--array").splitlines()) < 2)
    Path("go0").touch()
    slurm.finish(job)
    assert Path("read0").exists()
    assert not slurm.leftovers()


@needs("slurmctld", "slurmd", "sbatch", "munged")
@isolated
def test_an_inference_job_keeps_its_stagers_through_a_warning_and_then_stops_them_cleanly():
    slurm = Slurm()
    run("reshard", "init", "--few-voters", "--dir=urls", f"--voters={GATEWAY}:7400")
    with open("voter.log", "w") as log:
        subprocess.Popen(["reshard", "node", "--dir=urls", "--voter", f"--listen={GATEWAY}:7400"], stderr=log)
    script = """trap 'touch warned$SLURM_PROCID' USR2; touch serving$SLURM_PROCID
        until [[ -e go ]]; do sleep 0.1 || true; done; test -S $RESHARD_SOCKET; exit 3"""
    source = (ROOT / "deploy/slurm/inference.sbatch").read_text()
    Path("inference.sbatch").write_text(source.replace("#SBATCH --gres=gpu:8\n", ""))
    job = slurm.submit(
        Path("inference.sbatch").absolute(),
        f"trap '' USR1 INT TERM; {script}",
        "--ntasks-per-node=1",
        RESHARD_URLS="urls",
    )
    until("the job serves", lambda: len(list(Path().glob("serving?"))) == 3)
    for name in "USR1", "INT", "TERM", "USR2":
        run("scancel", f"--signal={name}", job)
    until("the last warning has come", lambda: len(list(Path().glob("warned?"))) == 3)
    Path("go").touch()
    status, output = slurm.finish(job)
    assert (status, output.count("the node has stopped")) == (3, 3), output
    assert not slurm.leftovers()

    script = "touch again; sleep infinity"
    job = slurm.submit(
        Path("inference.sbatch").absolute(), script, "--ntasks-per-node=1", RESHARD_URLS="urls"
    )
    until("the next job serves", Path("again").exists)
    run("scancel", job)
    slurm.finish(job)
    assert not slurm.leftovers()
