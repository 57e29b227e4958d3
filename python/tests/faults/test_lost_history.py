"""Limits of the fault model: commits of which no node within reach has any trace."""

import re
import shutil
import signal

import pytest

import reshard

from .rig import HERE, PATIENCE, Remote, publish, shell, until
from .test_full_restores import back_up, restore, unpack


def test_a_force_loses_a_commit_that_its_survivor_never_got_and_passes_its_number(make_cluster, monkeypatch):
    monkeypatch.delenv("RESHARD_FEW_VOTERS")
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    survivor, *lost = cluster.of("catalog")
    survivor.stop(signal.SIGTERM)
    assert publish(cluster.connect(), "m", 7, pin="best") == 1
    for host in lost:
        host.stop()
    cluster.force(survivor)
    survivor.start()
    until(cluster.status, "the forced catalog")
    store = cluster.connect()
    with pytest.raises(reshard.NotFound):
        store.get("m", "w", "best", timeout=PATIENCE)
    assert publish(store, "m", 8) > 10**12
    until(
        lambda: not cluster.cli("status", "--check", "--few-voters").returncode,
        "a check that accepts one voter",
    )
    ran = cluster.cli("status", "--check")
    assert ran.returncode == 5 and "one voter" in ran.stderr


def test_without_the_only_voters_disk_nothing_is_answered_and_no_file_is_freed(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    voter, store = cluster.hosts[0], cluster.connect()
    assert publish(store, "m", 7) == 1
    files = list(cluster.folder.glob("*/extents/*.extent"))
    voter.stop()
    shutil.rmtree(voter.folder)
    voter.start()
    until(lambda: "this voter is waiting" in voter.log.read_text() or cluster.status(), "its verdict")
    with pytest.raises(reshard.Timeout):
        store.get("m", "w", timeout=2)
    assert len(files) == 2 and all(it.exists() for it in files)


def test_voters_that_were_called_lost_give_their_old_latest_until_the_cut_ends(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["store"]).up()
    survivor, *lost = cluster.of("voter")
    assert publish(cluster.connect(), "m", 7) == 1
    survivor.stop(signal.SIGTERM)
    heal = cluster.cut(lost)
    cluster.force(survivor)
    survivor.start()
    until(cluster.status, "the forced catalog")
    number, client = publish(cluster.connect(), "m", 8), Remote(lost[0])
    ask = f"reshard.connect(node=False, timeout={PATIENCE}).latest('m', timeout={PATIENCE})"
    assert number > 10**12 and client(ask) == "1"
    heal()
    until(lambda: client(ask) == str(number), "the forced catalog to replace theirs")


def test_a_restore_onto_new_disks_leaps_but_stays_below_a_far_number_that_a_writer_chose(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    back_up(cluster)
    number = publish(cluster.up().connect(), "m", 7, version=5 * 10**12)
    unpack(cluster)
    restore(cluster)
    assert 10**12 < publish(cluster.connect(), "m", 8) < number


@pytest.mark.parametrize("is_marked", [False, True])
def test_without_times_of_birth_or_handles_only_the_recipes_marks_tell_a_copy(make_cluster, is_marked):
    cluster = make_cluster(["voter", "store"]).up()
    assert publish(cluster.connect(), "m", 7) == 1
    back_up(cluster)
    assert publish(cluster.up().connect(), "m", 8) == 2
    unpack(cluster)
    calls, guide = "statx,name_to_handle_at", (HERE.parents[2] / "docs/operations/backups.md").read_text()
    for host in cluster.hosts if is_marked else ():
        mark = re.search("^mark='cd reshard && (.*)'$", guide, re.M)[1].replace("/var/lib", "..")
        (host.folder / "folder.copy.label").write_text("left by an earlier release's restore")
        shell(f"cd {host.folder}; {mark}; tar -xf ../packed.tar; rm ../packed.tar")
    for host in cluster.hosts:
        host.enter += ["strace", "-f", "--seccomp-bpf", "-o", host.folder.with_suffix(".trace")]
        host.enter += [f"--trace={calls}", f"--inject={calls}:error=ENOSYS"]
        host.start()
    if is_marked:
        for host in cluster.hosts:
            host.await_waiting("is a copy")
            host.format("--restored")
            assert not list(host.folder.glob("**/*.copy.label"))
        until(
            lambda: "its folder is a copy" in cluster.hosts[0].log.read_text(), "the voter to refuse its log"
        )
        assert "gives no times of birth" in cluster.hosts[0].log.read_text() and not cluster.status()
        return
    until(cluster.status, "the copies to answer")
    store = cluster.connect()
    assert store.latest("m", timeout=PATIENCE) == 1
    assert store.get("m", "w", timeout=PATIENCE)[0] == 7
