"""The pins that one job's cluster hands on to the next through an archive."""

from known import known_bug

from .network import isolated, needs, run
from .test_resuming import MODEL, id_of, job, start_archive, train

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


@known_bug("rm-of-the-resumed-version-undoes-the-pins", certain=True)
@isolated
def test_removing_the_only_retained_version_leaves_the_pins():
    remove_the_only_retained_version()
    check_next_pins({"good": 1})


@known_bug("rollback-by-id-loses-that-versions-pin", certain=True)
@isolated
def test_a_start_from_an_older_id_has_a_later_jobs_changes_to_pins():
    start_archive()
    with job() as store:
        train(store, 1, 2, then=lambda _: pin(1, "good"))
    first = id_of(1)
    with job():
        pin(1, "approved")
    check_next_pins({"approved": 1, "good": 1}, RESHARD_JOB_IDS=first)
