"""A job deletes its folders only if all that it has saved is archived."""

import contextlib
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import running
from known import known_bug

import reshard

from . import client, s3
from .client import MODEL
from .network import GATEWAY, ROOT, isolated, needs, processes, run, until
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
        with store.writer("unnamed", shards) as unnamed:
            unnamed.publish(pin="checkpoint").wait()
        run("reshard", "job", "finish")
        assert (s3.versions("unnamed", f"{s3.ARCHIVE}/unnamed"), s3.versions("other")) == ([1], [])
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


@needs("weed")
@isolated
def test_a_job_that_only_reads_a_model_leaves_its_next_job_the_newest_version():
    archive_only_the_last("127.0.0.1")
    with running() as cluster, reshard.connect(cluster.url) as store:
        run("reshard", "job", "resume")
        for step in 1, 2:
            client.publish(store, step)
            store.archive(MODEL)
        run("reshard", "job", "finish")
    with running():
        run("reshard", "job", "resume", "--models", "student")
        run("reshard", "archive", "restore", MODEL, s3.ARCHIVE, "--pin", "teacher")
        run("reshard", "archive", "restore", MODEL, s3.ARCHIVE, "--version", "1", "--pin", "reference")
        run("reshard", "job", "finish", "--models", "student")
    with running() as cluster, reshard.connect(cluster.url) as store:
        run("reshard", "job", "resume")
        assert (store.get(MODEL, "w") == client.weights_at(2)).all()
        assert store.versions(MODEL) == [2]
    assert len(s3.versions(MODEL, f"{s3.ARCHIVE}/unnamed")) == 2


@needs("weed")
@isolated
def test_the_next_job_gets_a_pin_whose_move_had_timed_out():
    archive_only_the_last("127.0.0.1")
    run("gcc", "-shared", "-fPIC", "-o", "slow.so", str(ROOT / "python/tests/faults/slowdisk.c"), "-ldl")
    os.environ.update(LD_PRELOAD=os.path.abspath("slow.so"), SLOW_FILE=os.path.abspath("slow"))
    with running() as cluster, reshard.connect(cluster.url) as store:
        del os.environ["LD_PRELOAD"]
        run("reshard", "job", "resume")
        for step in 1, 2:
            with store.writer(MODEL, [reshard.Shard("w", client.weights_at(step))]) as writer:
                writer.publish().wait()
        Path("slow.gate").touch()

        def refusal(call):
            with pytest.raises(reshard.Error) as raised:
                call()
            return str(raised.value)

        def move():
            store.pin(MODEL, 1, "best", move=True, timeout=1)

        until("the move is logged", lambda: "the version is kept" in refusal(move))
        with pytest.raises(reshard.Timeout):
            store.wait_archived(MODEL, timeout=1)
        finish = subprocess.Popen(["reshard", "job", "finish"])
        until("the job has ended", lambda: "job finish" in refusal(lambda: store.unpin(MODEL, "none")))
        Path("slow.gate").unlink()
        assert finish.wait() == 0
    with running() as cluster, reshard.connect(cluster.url) as store:
        run("reshard", "job", "resume")
        assert store.info(MODEL, "best").version == 1


def bytes_heard(host):
    """About how many this host's listener has had from its script, since bash reads them one by one."""
    listeners = host.processes("-c", "HUP INT QUIT USR1 USR2 ALRM TERM XCPU")
    try:
        counts = [Path(f"/proc/{it}/io").read_text().split() for it in listeners]
    except OSError:
        return 0
    return sum(int(it[it.index("syscr:") + 1]) for it in counts)


def stand_by(*hosts):
    """Whether their listeners have lost their sruns and have the job's URL. The lines before it are empty."""
    return all(bytes_heard(it) > 100 for it in hosts) and not processes("--job-name=reshard-standby")


def listeners_step(name):
    steps = dict(it.split() for it in run("squeue", "--steps", "-h", "--format=%j@%N %i").splitlines())
    return steps.get(f"reshard-standby@{name}")


def shut_down(first, script, others):
    """It gives the script no time to answer. Each step ends with its orphans, as under `proctrack/cgroup`."""
    nodes = [it for host in others for it in host.processes("--advertise")]
    first.send(signal.SIGSTOP, script)
    first.send(signal.SIGTERM, "srun")
    first.send(signal.SIGTERM, "sattach")
    until("that has killed the nodes", lambda: not set(nodes) & set(processes("--advertise")))
    for process in [it for host in others for it in host.processes("-c")]:
        with contextlib.suppress(OSError):
            if "\nPPid:\t1\n" in Path(f"/proc/{process}/status").read_text():
                os.kill(process, signal.SIGKILL)


def running_jobs():
    return set(run("squeue", "--noheader", "--states=RUNNING", "--format=%i").split())


def copy_nodes_logs():
    """The job's own log goes through its first host. A test that fails prints these files."""
    Path("bin").mkdir()
    Path("bin/reshard").write_text(f"""#!/bin/bash
        [[ "$1 $2" != 'job node' ]] || exec 2> >(trap '' TERM; exec tee -ap {os.getcwd()}/$HOSTNAME.log >&2)
        exec {shutil.which("reshard")} "$@"
        """)
    Path("bin/reshard").chmod(0o755)
    os.environ["PATH"] = f"{os.getcwd()}/bin:{os.environ['PATH']}"


def call_down(hosts):
    run("scontrol", "update", f"nodename={hosts}", "state=down", "reason=silent")


@needs_slurm
@isolated
def test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so():
    slurm = Slurm(12)
    copy_nodes_logs()
    hosts, archives = slurm.hosts, [f"{s3.ARCHIVE}{it}" for it in range(3)]
    archive_only_the_last(GATEWAY)
    script = f"""{CLIENT} publish 1; touch published$SLURM_JOB_ID; until [[ -e go ]]; do sleep 0.1; done
        {CLIENT} check 1; {CLIENT} publish 2"""
    live, *_ = [
        slurm.submit("cluster.sbatch", script, *it.split(), RESHARD_JOB_ARCHIVE=url, RESHARD_JOB_STORES="3")
        for it, url in zip(["-whost[0-2]", "-whost[3-6] -N4", "-whost[7-11] -N5"], archives, strict=True)
    ]
    until("the jobs have published", lambda: len(list(Path().glob("published?"))) == 3)
    until("their other hosts stand by", lambda: stand_by(*hosts[1:3], *hosts[4:7], *hosts[8:]))
    killed = {listeners_step(it) for it in ("host4", "host5")}
    run("scancel", "--signal=KILL", *killed)
    until("they have new steps", lambda: not {*map(listeners_step, ("host4", "host5"))} & {None, *killed})
    until("those stand by", lambda: stand_by(*hosts[4:6]))
    hosts[0].send(signal.SIGKILL, "slurmd", "-D")
    call_down("host0")
    # The script must get through to its listeners again, even from a host that is down.
    hosts[0].send(signal.SIGKILL, "sattach")

    # This job loses its first and last hosts at once.
    hosts[3].lose_power()
    hosts[6].lose_power()
    shut_down(hosts[7], script, hosts[8:])
    hosts[7].lose_power()
    call_down("host[3,6,7]")

    until("the jobs without a script have ended", lambda: running_jobs() <= {live})
    assert running_jobs() == {live}
    assert [s3.versions(MODEL, it) for it in archives[1:]] == [[1], [1]]
    assert all(list(hosts[it].root.glob("var/tmp/*/job.env")) for it in {*range(12)} - {3, 6, 7})
    Path("go").touch()
    until("the last job has ended", lambda: not running_jobs())
    assert s3.versions(MODEL, archives[0])[-1] == 2


@needs_slurm
@isolated
def test_a_job_that_loses_its_first_host_at_its_start_stays_empty_until_it_is_cancelled():
    slurm = Slurm(2)
    Path("stall").write_text("touch started; sleep infinity")
    slurm.submit("cluster.sbatch", "true", "--nodes=2", BASH_ENV=os.path.abspath("stall"))
    until("the script has started", Path("started").exists)
    slurm.hosts[0].lose_power()
    call_down("host0")
    (job,) = running_jobs()
    assert not listeners_step("host1") and not list(slurm.hosts[1].root.glob("var/tmp/*"))
    run("scancel", job)
    until("the job has ended", lambda: not running_jobs())


@needs_slurm
@isolated
def test_a_job_without_an_archive_ends_with_its_first_host_but_not_if_only_slurm_says_so():
    Path("prolog").write_text("#!/bin/sh\necho print Welcome to this site\n")
    Path("prolog").chmod(0o755)
    slurm = Slurm(9, more=f"TaskProlog={os.getcwd()}/prolog\n")
    hosts = slurm.hosts
    script = f"""{CLIENT} publish 1; touch published; until [[ -e go ]]; do sleep 0.1; done
        {CLIENT} check 1; touch checked"""
    live = slurm.submit("cluster.sbatch", script, "-whost[0-2]")
    slurm.submit("cluster.sbatch", "sleep infinity", "-whost[3-5]")
    slurm.submit("cluster.sbatch", "sleep infinity", "-whost[6-8]")
    until("the job has published", Path("published").exists)
    until("the other hosts stand by", lambda: stand_by(*hosts[1:3], *hosts[4:6], *hosts[7:]))
    hosts[0].send(signal.SIGKILL, "slurmd", "-D")
    for it in 3, 6, 8:
        hosts[it].lose_power()
    call_down("host[0,3,6,8]")
    until("the other jobs have ended", lambda: running_jobs() <= {live})
    heard = {it: bytes_heard(it) for it in hosts[1:3]}
    until("the live script is still heard", lambda: all(bytes_heard(it) > heard[it] for it in heard))
    assert running_jobs() == {live}
    assert all(list(hosts[it].root.glob("var/tmp/*/job.env")) for it in (0, 1, 2, 4, 5, 7))
    Path("go").touch()
    until("the command has read its version", Path("checked").exists)


@needs_slurm
@isolated
def test_a_job_is_archived_after_a_lost_rack_and_a_shutdown_that_slurm_has_not_noticed():
    slurm = Slurm(15)
    hosts = slurm.hosts
    archive_only_the_last(GATEWAY)
    script = f"{CLIENT} publish 1; touch published; sleep infinity"
    job = slurm.submit("cluster.sbatch", script, "-N15", RESHARD_JOB_STORES="3")
    until("the job has published", lambda: Path("published").exists() and stand_by(*hosts[1:]))
    for host in hosts[5:]:
        host.lose_power()
    call_down("host[5-14]")
    hosts[0].send(signal.SIGSTOP, script)
    hosts[0].send(signal.SIGKILL, "slurmd", "-D")
    # Every voter's address then refuses connections.
    hosts[0].send(signal.SIGTERM, "srun")
    hosts[0].send(signal.SIGTERM, "sattach")
    hosts[0].send(signal.SIGKILL, "reshard")
    until("the version is archived", lambda: s3.versions(MODEL) == [1])
    assert running_jobs() == {job}
    assert all(list(host.root.glob("var/tmp/*/job.env")) for host in hosts[:5])


@needs_slurm
@isolated
def test_a_wrapped_trainer_gets_the_grace_and_a_stray_helper_is_told_too():
    slurm = Slurm()
    archive_only_the_last(GATEWAY)
    Path("trainer").write_text(f"""trap 'touch told' TERM; touch training
        until [[ -e save ]]; do sleep 0.1; done; {CLIENT} publish 3""")
    script = f"sh -c 'sleep 1234 &'; {CLIENT} publish 1; {CLIENT} publish 2; bash trainer; echo trained"
    job = slurm.submit("cluster.sbatch", script)
    until("the job trains", Path("training").exists)
    run("scancel", job)
    until("the job archives", lambda: Path("told").exists() and 2 in s3.versions(MODEL))
    until("the helper has ended", lambda: not processes("sleep", "1234"))
    Path("save").touch()
    slurm.finish(job)
    assert s3.versions(MODEL)[-1] == 3
    assert not slurm.leftovers()


@needs_slurm
@isolated
def test_a_cancelled_command_is_told_though_slurm_passes_it_by_and_the_next_job_gets_its_last_version():
    # Like `cgroup`, this tells the script and the steps.
    slurm = Slurm(4, tracking="pgid")
    archive_only_the_last(GATEWAY)
    Path("trainer").write_text(f"""trap 'touch told' TERM; touch training
        until [[ -e save ]]; do sleep 0.1; done; {CLIENT} publish 1; touch saved""")
    Path("helper").write_text(
        "trap : TERM; touch helping; until [[ -e saved ]]; do sleep 0.1; done; touch helped"
    )
    job = slurm.submit("cluster.sbatch", "srun -N1 -n1 bash helper & bash trainer; echo trained", "-N2")
    until("the job trains", lambda: Path("training").exists() and Path("helping").exists())
    run("scancel", job)
    until("the trainer has been told", Path("told").exists)
    job = slurm.submit("cluster.sbatch", f"echo Started; {CLIENT} check 1", "-N2")
    log = Path(f"job-{job}.log")
    until(
        "the next job has a cluster", lambda: log.exists() and re.search("Waiting|Started", log.read_text())
    )
    Path("save").touch()
    assert slurm.finish(job)[0] == 0
    assert Path("helped").exists(), "a step was killed within its grace"


def said(job):
    log = Path(f"job-{job}.log")
    return log.read_text() if log.exists() else ""


@needs_slurm
@isolated
def test_a_job_waits_for_one_that_has_submitted_it_or_still_archives_and_can_be_cancelled_while_it_resumes():
    slurm = Slurm(8, tracking="pgid")
    archive_only_the_last(GATEWAY)
    submit = f"sbatch --parsable -N2 --output=job-%j.log {ROOT}/deploy/slurm/cluster.sbatch"
    script = f"""{submit} {CLIENT} check 1 >child; {CLIENT} publish 1; touch published
        until [[ -e end ]]; do sleep 0.1; done"""
    slurm.submit("cluster.sbatch", script, "-N2")
    until("the job has published", Path("published").exists)
    child = Path("child").read_text().strip()
    until("its successor waits", lambda: "Waiting" in said(child))

    (bucket,) = processes("server")
    os.kill(bucket, signal.SIGSTOP)
    Path("end").touch()
    until("the job archives", lambda: "reshard-finish" in run("squeue", "--steps", "--format=%j"))
    later = slurm.submit("cluster.sbatch", f"{CLIENT} check 1", "-N2")
    other = slurm.submit("cluster.sbatch", "touch started", "-whost[6-7]", "-N2", RESHARD_JOB_MODELS="other")
    until("a job from elsewhere waits too", lambda: "Waiting" in said(later))
    until("a job of other models doesn't", lambda: slurm.hosts[6].processes("job", "resume"))
    run("scancel", other)
    until(
        "its folders have gone",
        lambda: not any(list(it.root.glob("var/tmp/reshard-job*")) for it in slurm.hosts[6:]),
    )
    os.kill(bucket, signal.SIGCONT)
    assert [slurm.finish(it)[0] for it in (child, later)] == [0, 0]
    assert not Path("started").exists() and not slurm.leftovers()


def job_nodes(indices, *flags, **options):
    commands = [["reshard", "job", "node", f"--index={index}", *flags] for index in indices]
    return [subprocess.Popen(command, process_group=0, **options) for command in commands]


@needs("weed")
@isolated
def test_kept_folders_are_archived_without_a_lost_voter_whose_store_the_last_version_waits_for():
    archive_only_the_last("127.0.0.1")
    hosts = ",".join(f"127.0.0.1:{7400 + index}" for index in range(3))
    os.environ.update(RESHARD_JOB_HOSTS=hosts, RESHARD_JOB_DIR=os.getcwd(), RESHARD_JOB_STORES="2")
    os.environ["RESHARD_JOB_SECRET"] = secrets.token_hex()
    nodes = job_nodes(range(3))
    os.environ["RESHARD_URL"] = run("reshard", "job", "url").strip()
    run("reshard", "job", "resume")
    weights = client.weights_at(0)
    writer = reshard.connect(node=False).writer(MODEL, [reshard.Shard("w", weights)])
    while not json.loads(run("reshard", "status", "--json"))["unsaved"][4:]:
        weights[::50] += 1
        last = writer.publish().wait(saved=False)
    for node in nodes:
        os.killpg(node.pid, signal.SIGKILL)
    until("the nodes have gone", lambda: ":740" not in run("ss", "--listening", "--tcp", "--numeric"))

    def recipe(command, **options):
        script = f". reshard-job-*-1/job.env; exec reshard job {command}"
        return subprocess.Popen(["bash", "-c", script], **options)

    finish = recipe("finish --timeout=200", stderr=subprocess.PIPE, text=True)
    assert "Waiting" in finish.stderr.readline()
    for index in 1, 2:
        recipe(f"node --again --index={index}")
    assert finish.wait() == 0, finish.stderr.read()
    assert s3.versions(MODEL)[-1] == last
    with running() as cluster, reshard.connect(cluster.url) as store:
        run("reshard", "job", "resume", "--url", cluster.url)
        assert (store.get(MODEL, "w") == weights).all()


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


@needs("weed")
@isolated
def test_only_a_job_that_has_named_an_archive_gets_one_and_keeps_its_folders_if_it_is_killed():
    s3.start("127.0.0.1")
    s3.make_bucket()
    hosts = ",".join(f"127.0.0.1:{7400 + index}" for index in range(2))
    os.environ.update(RESHARD_JOB_HOSTS=hosts, RESHARD_JOB_DIR=os.getcwd())
    for named in "", s3.ARCHIVE:
        os.environ.update(RESHARD_JOB_SECRET=secrets.token_hex(), RESHARD_JOB_ARCHIVE=named)
        commands = [
            ["reshard", "job", "node", f"--index={index}", "--until-input-ends"] for index in range(2)
        ]
        nodes = [subprocess.Popen(command, stdin=subprocess.PIPE) for command in commands]
        os.environ["RESHARD_URL"] = subprocess.check_output(["reshard", "job", "url"], text=True).strip()
        refusal = pytest.raises(reshard.Conflict, match="RESHARD_JOB_ARCHIVE")
        with reshard.connect(node=False) as store, contextlib.nullcontext() if named else refusal:
            store.configure(MODEL, archive=s3.ARCHIVE)
        run("sh", "-c", f"{CLIENT} publish 1")
        for node in nodes:
            node.communicate()
        assert len(list(Path().glob("reshard-job-*"))) == (2 if named else 0)


@known_bug("killed-exports-and-jobs-leave-files", AssertionError, "folders stay")
@needs()
@isolated
def test_the_next_job_removes_a_killed_ones_empty_folders():
    os.environ.update(RESHARD_JOB_HOSTS="127.0.0.1:7400,127.0.0.1:7401", RESHARD_JOB_DIR=os.getcwd())
    for number in signal.SIGKILL, signal.SIGTERM:
        os.environ["RESHARD_JOB_SECRET"] = secrets.token_hex()
        nodes = job_nodes(range(2))
        run("reshard", "job", "url")
        for node in nodes:
            os.killpg(node.pid, number)
            node.wait()
    assert not list(Path().glob("reshard-job-*")), "folders stay"


@needs()
@isolated
def test_a_jobs_nodes_on_one_machine_are_one_rack_and_still_save():
    os.environ.update(RESHARD_JOB_HOSTS="127.0.0.1:7400,127.0.0.1:7401", RESHARD_JOB_DIR=os.getcwd())
    os.environ["RESHARD_JOB_SECRET"] = secrets.token_hex()
    nodes = job_nodes(range(2))
    os.environ["RESHARD_URL"] = run("reshard", "job", "url").strip()
    with (
        reshard.connect() as store,
        store.writer(MODEL, [reshard.Shard("w", client.weights_at(1))]) as writer,
    ):
        writer.publish().wait()
    racks = {it["place"]["rack"] for it in json.loads(run("reshard", "status", "--json"))["nodes"]}
    # An older kernel doesn't say which machine it runs.
    is_known = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 1)
    assert len(racks) == 1 and (None not in racks) == is_known, racks
    for node in nodes:
        os.killpg(node.pid, signal.SIGTERM)
        node.wait()
