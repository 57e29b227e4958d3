"""The pins that one job's cluster hands on to the next through an archive."""

import subprocess

from conftest import running

from .network import isolated, needs, run
from .test_resuming import FOLDER, MODEL, at_rest, files, id_of, job, pins, start_archive, train

pytestmark = needs("weed")


def pin(version, name):
    run("reshard", "pin", MODEL, version, name, "--move")


def check_next_pins(expected, **variables):
    with job(finishes=False, **variables) as store:
        pins = {name: it for it in store.versions(MODEL) for name in store.info(MODEL, version=it).pins}
        assert pins == expected, f"the next job has the pins {pins}"
        assert {name: store.get(MODEL, "w", version=name)[0] for name in pins} == expected


def remove_the_only_retained_version():
    """Leave version 1 alone in the cluster, though the archive's newest is 2."""
    start_archive()
    with job() as store:
        run("reshard", "configure", MODEL, "--retain", 1)
        train(store, 1, 2, 3, then=lambda _: pin(1, "candidate"))
        pin(1, "good")
        run("reshard", "unpin", MODEL, "candidate")
        run("reshard", "rm", MODEL, 3)
        assert list(store.versions(MODEL)) == [1]


@isolated
def test_a_start_from_an_id_has_the_pins_that_its_version_had_after_a_removal():
    remove_the_only_retained_version()
    check_next_pins({"good": 1}, RESHARD_JOB_IDS=id_of(1))


@isolated
def test_removing_the_only_retained_version_leaves_the_pins():
    remove_the_only_retained_version()
    check_next_pins({"good": 1})


@isolated
def test_a_start_from_an_older_id_has_a_later_jobs_changes_to_pins():
    start_archive()
    with job() as store:
        train(store, 1, 2, then=lambda _: pin(1, "good"))
    first = id_of(1)
    with job():
        pin(1, "approved")
    check_next_pins({"approved": 1, "good": 1}, RESHARD_JOB_IDS=first)


@isolated
def test_a_pin_goes_back_with_a_rollback_and_for_later_jobs_only_once_that_has_trained():
    start_archive()
    with job() as store:
        train(store, 1, 2, 3, then=lambda step: pin(step, "best"))
        pin(3, "final")
    second, third = id_of(2), id_of(3)
    with job(RESHARD_JOB_IDS=second):
        assert pins() == {"best": 2}
    check_next_pins({"best": 3, "final": 3})
    with job(RESHARD_JOB_IDS=second) as store:
        train(store, 30, 40)
    check_next_pins({"best": 2})
    check_next_pins({"best": 3, "final": 3}, RESHARD_JOB_IDS=third)


@isolated
def test_a_damaged_record_is_named_and_a_version_without_one_has_the_pins_of_its_manifest():
    start_archive()
    with job(finishes=False) as store:
        train(store, 1, 2, then=lambda _: pin(1, "good"))
    (record,) = [it for it in files(f"{FOLDER}/versions") if it.endswith(".pins")]
    at_rest("PUT", record, b"damaged")
    with running():
        resume = subprocess.run(["reshard", "job", "resume"], capture_output=True, text=True)
    assert resume.returncode == 9
    assert record.rpartition("/")[2] in resume.stderr
    at_rest("DELETE", record)
    check_next_pins({"good": 1})


@isolated
def test_a_job_from_an_older_id_hands_on_its_pins():
    start_archive()
    with job() as store:
        train(store, 1, 2, 3, then=lambda _: pin(1, "prod"))
    with job(RESHARD_JOB_IDS=id_of(2)):
        pin(2, "prod")
        pin(2, "best")
    check_next_pins({"prod": 2, "best": 2})


@isolated
def test_a_manifest_from_before_a_change_brings_no_old_pins_back():
    start_archive()
    with job() as store:
        train(store, 1, 2, then=lambda step: pin(step, "prod"))
        store.archive(MODEL)
        old = {it: at_rest("GET", it) for it in files(f"{FOLDER}/versions")}
        pin(1, "prod")
    for path, data in old.items():
        at_rest("PUT", path, data)
    check_next_pins({"prod": 1})
