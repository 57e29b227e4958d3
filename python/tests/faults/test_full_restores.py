"""Every node goes back to a backup at once."""

import json
import os
import shutil
import signal

import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, publish, shell, until, within
from .test_revocations import issue, revoke, saved

OLDER = "is older than one that this process has seen"
FETCH = "store.reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))]).fetch(timeout={})"


def first_of_era(cluster, era: int) -> int:
    """The first number after a force, by the status. It must be in this era's band."""
    floor = until(cluster.status, "a status")["numbers_above"]
    assert floor // 10**12 == era
    return floor + 1


@pytest.mark.parametrize(
    "as_snapshot", [False, pytest.param(True, marks=known_bug("restoring-every-node-reuses-numbers"))]
)
def test_a_cluster_that_is_restored_without_a_force_gives_no_number_again(make_cluster, as_snapshot):
    cluster = make_cluster(["voter"] * 3).up()
    assert publish(cluster.connect(), "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    number = publish(cluster.up().connect(), "m", 8)
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        host.restore(host.folder.with_suffix(".backup"), as_snapshot=as_snapshot)
        host.start()
    # Waiting for a force would be right too.
    assert not within(30, cluster.is_healthy) or publish(cluster.connect(), "m", 9) > number


@pytest.mark.parametrize("roles", [["voter"] * 3, ["voter", "store"]], ids=["three", "one"])
def test_a_backup_that_is_written_over_the_folders_waits_for_a_force(make_cluster, roles):
    cluster = make_cluster(roles).up()
    voters = cluster.of("voter")
    assert publish(cluster.connect(), "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    assert publish(cluster.up().connect(), "m", 8) == 2
    for host in cluster.hosts:
        host.stop()
    for host in cluster.hosts:
        shutil.copytree(host.folder.with_suffix(".backup"), host.folder, dirs_exist_ok=True)
        host.start()
    for host in voters:
        host.await_waiting("is a copy")
        host.format("--restored")
    until(lambda: all("A copy may lack commits" in it.log.read_text() for it in voters), "the refusals")
    assert not cluster.status()

    for host in voters:
        host.stop(signal.SIGTERM)
    for host in voters[1:]:
        shutil.rmtree(host.folder / "catalog")
        host.format()
    cluster.force(voters[0])
    assert publish(cluster.up(voters).connect(), "m", 9) == first_of_era(cluster, 1)


def restore_and_force(cluster, *, keeps_seen: bool, witness=None) -> None:
    """The steps of the guide. The forced voter borrows what the stager `witness` has seen."""
    voters = cluster.of("voter")
    for host in voters:
        host.stop(signal.SIGTERM)
    for host in voters:
        seen = {it: it.read_bytes() for it in host.folder.glob("seen*") if keeps_seen}
        host.restore(host.folder.with_suffix(".backup"))
        for path, kept in seen.items():
            path.write_bytes(kept)

    def end(host):
        ran = cluster.offline("force-majority", "--dir", host.folder, "--dry-run")
        return [int(it) for it in ran.stdout.split()[1::2]]

    *others, newest = sorted(voters, key=end)
    for host in others:
        shutil.rmtree(host.folder / "catalog")
        host.format()
    if witness:
        shutil.copy(witness.folder / "seen", newest.folder)
    cluster.force(newest)
    cluster.up([*others, newest])


@pytest.mark.parametrize("keeps_seen", [True, False])
def test_a_backup_that_is_restored_twice_keeps_its_last_commit_and_gives_no_number_again(
    make_cluster, keeps_seen
):
    cluster = make_cluster(["voter"] * 3).up()
    cluster.hosts[0].stop(signal.SIGTERM)
    with cluster.connect() as store:
        assert publish(store, "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    highest = 1
    for era in [1, 2] if keeps_seen else [1, 1]:
        restore_and_force(cluster, keeps_seen=keeps_seen)
        with cluster.connect() as store:
            assert store.get("m", "w", 1, timeout=PATIENCE)[0] == 7
            assert publish(store, "m", 8) == first_of_era(cluster, era) > highest
            highest = publish(store, "m", 9)


def restored_onto_new_disks(make_cluster, *, borrows: bool):
    """A cluster whose backup is from before two forces, which only its stager has seen. That is stopped."""
    cluster = make_cluster(["voter", "voter", "stager"]).up()
    (stager,) = cluster.of("stager")
    with cluster.connect() as store:
        assert publish(store, "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    for _ in range(2):
        restore_and_force(cluster, keeps_seen=True)
    cluster.up([stager])
    # The leader lists it before it has had the answer.
    worker = Remote(stager)
    assert worker(f"store = reshard.connect(timeout={PATIENCE})\n{FETCH.format(PATIENCE)}") == "1"
    stager.stop(signal.SIGTERM)
    restore_and_force(cluster, keeps_seen=False, witness=stager if borrows else None)
    return cluster, stager


def first_answer(stager) -> str:
    """What a new reader on the stager's host gets, apart from timeouts that name no cause."""
    stager.log.write_text("")
    stager.start()
    until(lambda: "the node has started" in stager.log.read_text(), "the stager's start")
    worker = Remote(stager)
    assert worker(f"store = reshard.connect(timeout={PATIENCE})\n0") == "0"

    def answer():
        text = worker(FETCH.format(1))
        return (not text.startswith("Timeout") or OLDER in text) and text

    return until(answer, "a version, or the reason for none")


@pytest.mark.parametrize(
    "borrows",
    [True, pytest.param(False, marks=known_bug("restore-on-new-disks-strands-stagers"))],
)
def test_a_stager_joins_a_cluster_that_is_restored_onto_new_disks(make_cluster, borrows):
    cluster, stager = restored_onto_new_disks(make_cluster, borrows=borrows)
    assert first_answer(stager) == "1"
    assert first_of_era(cluster, 3)


def test_a_stager_that_refuses_a_restored_catalog_says_why_and_so_does_its_reader(make_cluster):
    _, stager = restored_onto_new_disks(make_cluster, borrows=False)
    assert OLDER in first_answer(stager)
    until(lambda: OLDER in stager.log.read_text(), "the reason in the stager's log")

    # The guide's way out.
    stager.stop(signal.SIGTERM)
    for name in "seen", "seen.later":
        (stager.folder / name).unlink(missing_ok=True)
    assert first_answer(stager) == "1"


def test_a_restore_of_every_node_undoes_no_revocation(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    url = issue(cluster, "writer", "leaked")
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    revoke(cluster.up(), url)
    until(lambda: all(map(saved, cluster.hosts)), "all nodes to hear")
    until(lambda: all((it.folder / "seen-revoked").exists() for it in cluster.hosts), "their second files")
    restore_and_force(cluster, keeps_seen=True)
    until(lambda: cluster.status().get("revoked"), "the catalog to list it")
    with pytest.raises(reshard.Denied):
        publish(cluster.connect(url.read_text()), "m", 1)


def test_numbers_go_on_from_the_floor_that_is_shown_after_a_force(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    voter, backup = cluster.hosts[0], cluster.folder / "backup"
    voter.stop(signal.SIGTERM)
    shell(f"cp -a {voter.folder} {backup}")
    publish(cluster.up([voter]).connect(), "m", 7, version=5 * 10**12 + 1)
    voter.stop(signal.SIGTERM)
    voter.restore(backup)
    # The stopped voter can't know of that number, so the command must name none.
    ran = cluster.offline("force-majority", "--dir", voter.folder, "--json")
    assert json.loads(ran.stdout) == {"dir": str(voter.folder)}
    first = first_of_era(cluster.up([voter]), 6)
    assert f"above {first - 1}," in cluster.cli("status", timeout=PATIENCE).stdout
    assert publish(cluster.connect(), "m", 8) == first
    assert publish(cluster.connect(), "new", 8, version=first) == first


def restore_in_place(cluster, hosts, before_start=lambda: None) -> None:
    """Write their backups over their folders, and see that none of them passes for the original."""
    for host in hosts:
        shell(f"cp -a {host.folder.with_suffix('.backup')}/. {host.folder}")
        host.log.write_text("")
        before_start()
        host.start()

    def has_refused():
        return all("is a copy" in it.log.read_text() for it in hosts)

    until(lambda: has_refused() or cluster.status(), "a refusal or an answer")
    assert not cluster.status()


def back_up_while_it_runs(host) -> None:
    host.node.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, host.node.pid, os.WSTOPPED)
    shell(f"cp -a {host.folder} {host.folder.with_suffix('.backup')}")
    host.node.send_signal(signal.SIGCONT)


def test_a_backup_of_a_running_voter_shows_after_a_crash_that_follows_at_once(make_cluster):
    cluster = make_cluster(["catalog"])
    (host,) = cluster.hosts
    host.start()
    until(cluster.status, "a leader")
    client = cluster.connect()
    client.configure("m", retain=6)
    back_up_while_it_runs(host)
    client.configure("m", retain=7)
    host.stop()
    restore_in_place(cluster, [host])


def test_a_backup_of_a_running_voter_shows_on_a_disk_without_free_inodes(make_cluster):
    cluster = make_cluster(["catalog"])
    (host,) = cluster.hosts
    founded = host.folder.rename(cluster.folder / "founded")
    shell(f"mkdir {host.folder}; mount -t tmpfs -o nr_inodes=64,mode=700 none {host.folder}")
    shell(f"cp -a {founded}/. {host.folder}")
    host.pass_for_snapshot()
    host.start()
    until(cluster.status, "a leader")

    def take_all_inodes():
        shell(f"cd {host.folder}; ! touch $(seq 64) 2>/dev/null")

    # The second time takes the inodes of any draft that the voter had open.
    for _ in range(2):
        take_all_inodes()
        cluster.connect().configure("m", retain=6)
    back_up_while_it_runs(host)
    cluster.connect().configure("m", retain=7)
    host.stop(signal.SIGTERM)
    # The restore needs an inode itself.
    shell(f"rm {host.folder}/[0-9]* {host.folder.with_suffix('.backup')}/[0-9]*")
    restore_in_place(cluster, [host], take_all_inodes)


def test_a_force_whose_clock_is_behind_an_earlier_one_is_told_to_force_again(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    first, second = cluster.hosts[:2]
    assert publish(cluster.connect(), "m", 7) == 1
    until(
        lambda: all(it["behind"] == 0 for it in cluster.status().get("voters", [{"behind": 1}])), "all logs"
    )
    for host in cluster.of("catalog"):
        host.stop(signal.SIGTERM)
    # Forcing the second one first gives it the earlier time, as a clock that is behind would.
    for host in second, first:
        cluster.force(host)
    assert publish(cluster.up([first]).connect(), "m", 8) == first_of_era(cluster, 1)
    first.stop()
    second.start()
    until(lambda: "can't go on" in second.log.read_text().rpartition("the node has started")[2], "a refusal")
    assert "run `reshard force-majority` again" in second.log.read_text()
    second.stop(signal.SIGTERM)
    cluster.force(second)
    assert publish(cluster.up([second]).connect(), "m", 9) == first_of_era(cluster, 2)


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="mounting an ext4 image needs root")
def test_a_backup_shows_on_a_file_system_without_times_of_birth(make_cluster):
    cluster = make_cluster(["catalog"])
    (host,) = cluster.hosts
    image, backup = cluster.folder / "disk.img", host.folder.with_suffix(".backup")
    shell(f"truncate -s 64M {image}; mkfs.ext4 -q -I 128 -d {host.folder} {image}")
    shell(f"mount -o loop {image} {host.folder}; chmod 700 {host.folder}")
    host.pass_for_snapshot()
    host.start()
    until(cluster.status, "a leader")
    host.stop(signal.SIGTERM)
    shell(f"cp -a {host.folder} {backup}")
    origin = host.folder / "catalog/log.origin"
    inode = origin.stat().st_ino

    # ext4 gives the lowest free number, so one of a few new files gets that of the backup's.
    origin.unlink()
    fresh = [origin.with_name(f"fresh{it}") for it in range(32)]
    for file in fresh:
        file.touch()
    next(it for it in fresh if it.stat().st_ino == inode).rename(origin)
    restore_in_place(cluster, [host])
