"""What one job's cluster hands on to the next through an archive."""

import contextlib
import json
import os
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
