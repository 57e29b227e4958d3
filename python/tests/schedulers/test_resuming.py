"""What one job's cluster hands on to the next through an archive."""

import contextlib
import json
import os
import select
import socket
import socketserver
import threading
import urllib.request

import numpy as np
from conftest import running

import reshard

from . import s3
from .network import isolated, needs, run

pytestmark = needs("weed")
MODEL = "policy"
#: The archive, as the S3 server's own file service names it.
FOLDER = s3.ARCHIVE.replace("s3://", "/buckets/")


def start_archive():
    s3.start("127.0.0.1")
    s3.make_bucket()
    os.environ.update(RESHARD_JOB_ARCHIVE=s3.ARCHIVE, RESHARD_JOB_MODELS=MODEL)


def at_rest(method, path, data=None):
    headers = {"Accept": "application/json", "Content-Type": "application/octet-stream"}
    request = urllib.request.Request(f"http://127.0.0.1:8888{path}", data, headers, method=method)
    with urllib.request.urlopen(request) as answer:
        return answer.read()


def entries(folder):
    return json.loads(at_rest("GET", f"{folder}/"))["Entries"]


def files(folder):
    for entry in entries(folder):
        yield from [entry["FullPath"]] if entry["FileSize"] else files(entry["FullPath"])


@contextlib.contextmanager
def job(*, finishes=True, **variables):
    with running() as cluster, reshard.connect(cluster.url) as store:
        run("reshard", "job", "resume", env=os.environ | variables)
        yield store
        if finishes:
            run("reshard", "job", "finish")


def train(store, *steps, then=lambda step: None):
    """Archive a version for each step, which is its first weight."""
    weights = np.random.default_rng(0).random(1 << 14)
    with store.writer(MODEL, [reshard.Shard("w", weights)]) as writer:
        for step in steps:
            weights[0] = step
            store.wait_archived(MODEL, writer.publish(step=step).wait())
            then(step)


def step_of(store):
    return int(store.get(MODEL, "w")[0])


def id_of(version):
    listed = json.loads(run("reshard", "archive", "ls", s3.ARCHIVE, "--json"))
    (found,) = [it["id"] for it in listed if it["version"] == version]
    return found


def check_next_job(step, **variables):
    with job(finishes=False, **variables) as store:
        assert step_of(store) == step, f"the next job has step {step_of(store)}, and not {step}"


@isolated
def test_deleting_an_old_series_leaves_the_newest_version():
    start_archive()
    with job() as store:
        train(store, 1)
    first = id_of(1)
    old = [it["FullPath"] for part in ("versions", "objects") for it in entries(f"{FOLDER}/{part}/{MODEL}")]
    with job() as store:
        train(store, 2)
    with job(RESHARD_JOB_IDS=first) as store:
        assert step_of(store) == 1
    for folder in old:
        at_rest("DELETE", f"{folder}?recursive=true")
    check_next_job(2)


@isolated
def test_a_requeued_job_with_an_id_goes_on_from_its_first_run():
    start_archive()
    with job() as store:
        train(store, 1)
    first = id_of(1)
    with job(finishes=False, RESHARD_JOB_IDS=first, SLURM_JOB_ID="7") as store:
        train(store, 2)
    check_next_job(2, RESHARD_JOB_IDS=first, SLURM_JOB_ID="7", SLURM_RESTART_COUNT="1")


@isolated
def test_a_resumed_version_that_was_removed_stays_away():
    start_archive()
    with job() as store:
        train(store, 1, 2)
    with job():
        run("reshard", "rm", MODEL, 2)
    check_next_job(1)


@isolated
def test_a_job_that_only_changes_pins_hands_them_on():
    start_archive()
    with job() as store:
        train(store, 1)
        run("reshard", "pin", MODEL, 1, "candidate")
    with job():
        run("reshard", "pin", MODEL, 1, "approved")
        run("reshard", "unpin", MODEL, "candidate")
    with job(finishes=False) as store:
        pins = list(store.info(MODEL).pins)
        assert pins == ["approved"], f"the next job has the pins {pins}"


@isolated
def test_the_next_job_finds_a_checkpoint_id_on_an_older_version():
    start_archive()
    with job() as store:
        train(store, 1)
        run("reshard", "pin", MODEL, 1, "last")
        store.wait_archived(MODEL)
        train(store, 2)
    with job(finishes=False) as store:
        assert step_of(store) == 2
        assert store.get(MODEL, "w", version="last")[0] == 1


@isolated
def test_a_version_that_is_archived_after_a_bit_has_flipped_can_be_restored():
    def damage(step):
        if step == 1:
            base = max(files(f"{FOLDER}/objects"), key=lambda it: len(at_rest("GET", it)))
            data = bytearray(at_rest("GET", base))
            data[len(data) // 2] ^= 1
            at_rest("PUT", base, data)

    start_archive()
    with job(finishes=False) as store:
        train(store, 1, 2, then=damage)
    check_next_job(2)


def pins():
    listed = json.loads(run("reshard", "ls", MODEL, "--json"))
    return {pin: it["version"] for it in listed["versions"] for pin in it["pins"]}


@isolated
def test_a_second_resume_adds_nothing_and_a_removed_duplicate_takes_nothing():
    start_archive()
    with job() as store:
        train(store, 1, 2, then=lambda step: run("reshard", "pin", MODEL, step, f"p{step}"))
    with job() as store:
        run("reshard", "job", "resume")
        assert store.latest(MODEL) == 2
        run("reshard", "archive", "restore", MODEL, s3.ARCHIVE, "--pin", "prod")
        run("reshard", "unpin", MODEL, "p2")
        run("reshard", "rm", MODEL, 2)
    with job(finishes=False):
        assert pins() == {"p1": 1, "prod": 2}


@isolated
def test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version():
    start_archive()
    with job() as store:
        train(store, 1, 2, 3, then=lambda step: run("reshard", "pin", MODEL, 1, "candidate"))
        run("reshard", "pin", MODEL, 1, "good")
        run("reshard", "unpin", MODEL, "candidate")
    with job(finishes=False, RESHARD_JOB_IDS=id_of(2)):
        assert pins() == {"good": 1}
    with job(finishes=False) as store:
        run("reshard", "pin", MODEL, 1, "prod")
        store.wait_archived(MODEL)
    with job():
        assert pins() == {"good": 1, "prod": 1}
        run("reshard", "rm", MODEL, 3)
    for _ in range(2):
        with job() as store:
            assert (step_of(store), pins()) == (2, {"good": 1, "prod": 1})


@isolated
def test_a_damaged_copy_gives_way_and_a_job_without_older_versions_may_take_their_pins():
    start_archive()
    with job() as store:
        train(store, 1, 2, then=lambda step: run("reshard", "pin", MODEL, 1, "sft"))
    sound = set(files(f"{FOLDER}/objects"))
    with job():
        run("reshard", "pin", MODEL, 1, "best")
    with job(RESHARD_JOB_NEWEST_ONLY="1"):
        run("reshard", "pin", MODEL, 2, "best")
    with job() as store:
        assert pins() == {"sft": 1, "best": 2}
        store.wait_archived(MODEL)
        for path in set(files(f"{FOLDER}/objects")) - sound:
            at_rest("DELETE", path)
        train(store, 3)
    check_next_job(3)


@isolated
def test_a_job_that_removes_its_only_version_brings_no_pin_back():
    start_archive()
    with job() as store:
        train(store, 1, 2, 3, then=lambda step: run("reshard", "pin", MODEL, 1, "candidate"))
        run("reshard", "unpin", MODEL, "candidate")
    with job():
        run("reshard", "rm", MODEL, 3)
    with job(finishes=False):
        assert pins() == {}


@isolated
def test_a_late_manifest_brings_no_old_pins_back():
    bucket, requests = ("127.0.0.1", 8333), []

    class Recorder(socketserver.BaseRequestHandler):
        def handle(self):
            request = bytearray()
            with socket.create_connection(bucket) as server, contextlib.suppress(ConnectionError):
                while data := (source := select.select([self.request, server], [], [])[0][0]).recv(1 << 16):
                    if source is server:
                        requests.append(bytes(request))
                        request.clear()
                        self.request.sendall(data)
                    else:
                        request += data
                        server.sendall(data)

    start_archive()
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 8400), Recorder)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:8400"
    with job() as store:
        train(store, 1)
        run("reshard", "pin", MODEL, 1, "prod")
    with socket.create_connection(bucket) as server:
        server.sendall(next(it for it in requests if it.startswith(b"PUT") and b"/versions/" in it[:99]))
        server.recv(1)
    with job(finishes=False):
        assert pins() == {"prod": 1}
