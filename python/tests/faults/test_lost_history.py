"""Commits of which no node within reach has any trace. The journal says why no rule can help."""

import shutil
import signal

from known import known_bug

from .rig import PATIENCE, Remote, publish, until
from .test_forgetful_voters import latest
from .test_full_restores import back_up, restore, unpack


@known_bug("force-lacks-what-its-survivor-missed", certain=True)
def test_a_force_keeps_a_commit_that_its_survivor_never_got(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    survivor, *lost = cluster.of("catalog")
    survivor.stop(signal.SIGTERM)
    assert publish(cluster.connect(), "m", 7, pin="best") == 1
    for host in lost:
        host.stop()
    cluster.force(survivor)
    survivor.start()
    until(cluster.status, "the forced catalog")
    assert "best" in cluster.cli("ls", "m", timeout=PATIENCE).stdout


@known_bug("sole-voters-disk-takes-the-catalog", certain=True)
def test_a_version_outlives_the_only_voters_disk(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    voter, store = cluster.hosts[0], cluster.connect()
    assert publish(store, "m", 7) == 1
    voter.stop()
    shutil.rmtree(voter.folder)
    voter.start()
    until(lambda: "this voter is waiting" in voter.log.read_text() or cluster.status(), "its verdict")
    assert store.get("m", "w", timeout=2)[0] == 7


@known_bug("lost-voters-answer-behind-a-cut")
def test_voters_that_were_called_lost_give_no_old_latest(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["store"]).up()
    survivor, *lost = cluster.of("voter")
    assert publish(cluster.connect(), "m", 7) == 1
    survivor.stop(signal.SIGTERM)
    cluster.cut(lost)
    cluster.force(survivor)
    survivor.start()
    until(cluster.status, "the forced catalog")
    assert publish(cluster.connect(), "m", 8) > 10**12
    assert Remote(lost[0])("reshard.connect(node=False, timeout=30).latest('m', timeout=30)") != "1"


@known_bug("restore-falls-below-unseen-numbers", certain=True)
def test_a_restore_onto_new_disks_passes_a_number_that_a_writer_chose(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    back_up(cluster)
    number = publish(cluster.up().connect(), "m", 7, version=5 * 10**12)
    unpack(cluster)
    restore(cluster)
    assert publish(cluster.connect(), "m", 8) > number


@known_bug("copy-without-births-passes-for-the-original")
def test_copies_show_on_a_file_system_without_times_of_birth_or_handles(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    assert publish(cluster.connect(), "m", 7) == 1
    back_up(cluster)
    assert publish(cluster.up().connect(), "m", 8) == 2
    unpack(cluster)
    calls = "statx,name_to_handle_at"
    for host in cluster.hosts:
        host.enter += ["strace", "-f", "--seccomp-bpf", "-o", host.folder.with_suffix(".trace")]
        host.enter += [f"--trace={calls}", f"--inject={calls}:error=ENOSYS"]
        host.start()
    assert latest(cluster) in (None, 2)
