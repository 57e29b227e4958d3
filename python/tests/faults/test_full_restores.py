"""Every node goes back to a backup at once."""

import json
import os
import shutil
import signal

import pytest

import reshard

from .rig import PATIENCE, ROLE_FLAGS, Remote, publish, shell, until, within
from .test_revocations import issue, revoke

FETCH = "store.reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))]).fetch(timeout={})"


def first_of_era(cluster, era: int) -> int:
    """The first number after a force, by the status. It must be in this era's band."""
    floor = until(cluster.status, "a status")["numbers_above"]
    assert floor // 10**12 == era
    return floor + 1


@pytest.mark.parametrize("as_snapshot", [False, True])
def test_a_cluster_that_is_restored_without_a_force_gives_a_number_again_only_from_snapshots(
    make_cluster, as_snapshot
):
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
    if as_snapshot:
        until(cluster.is_healthy, "the snapshots to pass for a restart")
        assert publish(cluster.connect(), "m", 9) == number
    else:
        # Waiting for a force would be right too.
        assert not within(30, cluster.is_healthy) or publish(cluster.connect(), "m", 9) > number


def back_up(cluster) -> None:
    hosts = cluster.of("voter", "store")
    for host in hosts:
        host.stop(signal.SIGTERM)
    for host in hosts:
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))


def unpack(cluster) -> None:
    """Give every store and voter a new disk with its backup."""
    for host in cluster.of("voter", "store"):
        host.stop()
        shutil.rmtree(host.folder)
        shutil.copytree(host.folder.with_suffix(".backup"), host.folder)


def restore(cluster, first=()) -> str:
    """The guide's steps on the stopped folders, and then their start. Returns the restore's id."""
    voters, urls = cluster.of("voter"), cluster.folder / "new-urls"

    def end(host):
        ran = cluster.offline("force-majority", "--dir", host.folder, "--dry-run")
        return [int(it) for it in ran.stdout.split()[1::2]]

    founding = ["--urls", urls, "--voters", ",".join(it.address for it in voters), "--json"]
    ran = cluster.offline("restore", "--dir", max(voters, key=end).folder, *founding)
    assert ran.returncode == 0, ran.stderr
    ticket = json.loads(ran.stdout)["join"]
    for host in cluster.of("voter", "store"):
        ran = cluster.offline("restore", "--dir", host.folder, "--join", ticket)
        assert ran.returncode == 0, ran.stderr
    for file in urls.iterdir():
        file.replace(cluster.folder / file.name)
    cluster.url = (cluster.folder / "admin.url").read_text().strip()
    for host in cluster.of("stager"):
        host.stop(signal.SIGTERM)
    for host in first:
        host.log.write_text("")
        host.start()
    until(lambda: all("has started" in it.log.read_text() for it in first), "the first nodes")
    cluster.up([it for it in cluster.of(*ROLE_FLAGS) if it not in first])
    until(lambda: sum(it["voting"] for it in cluster.status().get("voters", ())) == len(voters), "all voters")
    return ticket


@pytest.mark.parametrize("roles", [["voter"] * 3, ["voter", "store"]], ids=["three", "one"])
def test_copies_alone_wait_even_after_a_force_until_they_are_restored(make_cluster, roles):
    cluster = make_cluster(roles).up()
    voters = cluster.of("voter")
    assert publish(cluster.connect(), "m", 7) == 1
    back_up(cluster)
    assert publish(cluster.up().connect(), "m", 8) == 2
    for host in cluster.hosts:
        host.stop()
    for host in cluster.hosts:
        shutil.copytree(host.folder.with_suffix(".backup"), host.folder, dirs_exist_ok=True)
    ran = cluster.offline("force-majority", "--dir", voters[0].folder)
    assert ran.returncode == 4 and "format --restored" in ran.stderr
    for host in cluster.hosts:
        host.format("--restored")
        host.start()
    until(lambda: all("A copy may lack commits" in it.log.read_text() for it in voters), "the refusals")
    assert not cluster.status()

    voters[0].stop(signal.SIGTERM)
    cluster.force(voters[0])
    voters[0].start()
    until(lambda: "run `reshard restore`" in voters[0].log.read_text(), "the forced copy to wait")
    assert not cluster.status()

    unpack(cluster)
    restore(cluster)
    assert publish(cluster.connect(), "m", 9) == first_of_era(cluster, 1)


def test_a_backup_that_is_restored_twice_keeps_its_last_commit_and_gives_no_number_again(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    cluster.hosts[0].stop(signal.SIGTERM)
    with cluster.connect() as store:
        assert publish(store, "m", 7) == 1
    back_up(cluster)
    highest = 1
    for _ in range(2):
        unpack(cluster)
        restore(cluster)
        with cluster.connect() as store:
            assert store.get("m", "w", 1, timeout=PATIENCE)[0] == 7
            assert publish(store, "m", 8) == first_of_era(cluster, 1) > highest
            highest = publish(store, "m", 9)


@pytest.mark.parametrize("witness", [0, 1], ids=["founder", "joiner"])
def test_a_restore_passes_the_numbers_that_a_folder_has_seen_since_the_backup(make_cluster, witness):
    cluster = make_cluster(["voter", "store"]).up()
    host = cluster.hosts[witness]
    back_up(cluster)
    number = publish(cluster.up().connect(), "m", 7, version=5 * 10**12)
    assert Remote(host)(f"store = reshard.connect(timeout={PATIENCE})\n{FETCH.format(PATIENCE)}") == str(
        number
    )
    host.stop(signal.SIGTERM)
    # The guide's commands leave these files in place.
    shell(f"cp {host.folder}/seen* {host.folder.with_suffix('.backup')}")
    unpack(cluster)
    # A voter without a log must speak for its node.
    host.role = "voter"
    restore(cluster, first=[host] * witness)
    assert publish(cluster.connect(), "m", 8) > number


def test_a_stager_that_has_seen_later_forces_joins_a_cluster_that_is_restored_onto_new_disks(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    voter, _, stager = cluster.hosts
    assert publish(cluster.connect(), "m", 7) == 1
    back_up(cluster)
    for _ in range(2):
        voter.stop(signal.SIGTERM)
        cluster.force(voter)
        cluster.up([it for it in cluster.hosts if not it.node])
    fetch = f"store = reshard.connect(timeout={PATIENCE})\n{FETCH.format(PATIENCE)}"
    assert Remote(stager)(fetch) == "1" and first_of_era(cluster, 2)
    unpack(cluster)
    restore(cluster)
    assert Remote(stager)(fetch) == "1" and first_of_era(cluster, 1)


def test_a_restored_cluster_takes_no_old_credential_and_keeps_no_old_hold(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    old, leaked = cluster.connect(), issue(cluster, "writer", "leaked")
    assert publish(old, "m", 7) == 1
    with old.hold("m", timeout=PATIENCE):
        back_up(cluster)
        revoke(cluster.up(), leaked)
    unpack(cluster)
    restore(cluster)
    assert until(cluster.status, "a status")["holds"] == []
    for refused in lambda: old, lambda: cluster.connect(leaked.read_text()):
        with pytest.raises(reshard.Denied):
            refused().latest("m", timeout=PATIENCE)


def test_a_restore_takes_no_wrong_folder_and_never_repeats_itself(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    voter, store = cluster.hosts
    assert publish(cluster.connect(), "m", 7) == 1
    back_up(cluster)
    founding = ["--urls", cluster.folder / "unused", "--voters", voter.address]
    assert "no voter's log" in cluster.offline("restore", "--dir", store.folder, *founding).stderr
    assert not (cluster.folder / "unused").exists()
    ticket = restore(cluster)
    number = publish(cluster.connect(), "m", 8)

    def join(folder):
        return cluster.offline("restore", "--dir", folder, "--join", ticket)

    cluster.offline("init", "--few-voters", "--dir", cluster.folder / "third", "--voters", voter.address)
    assert "another cluster" in join(cluster.folder / "third").stderr
    assert "another copy" in join(voter.folder.with_suffix(".backup")).stderr
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
        assert join(host.folder).returncode == 0
    assert cluster.up().connect().get("m", "w", number, timeout=PATIENCE)[0] == 8


def test_a_store_whose_extents_come_after_the_restore_waits_and_joins_with_them(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    voter, store = cluster.hosts
    assert publish(cluster.connect(), "m", 7) == 1
    back_up(cluster)
    for host in cluster.hosts:
        shell(f"cd {host.folder}; mv extents ../late-{host.folder.name}; mkdir extents")
    urls = cluster.folder / "new-urls"
    cluster.offline("restore", "--dir", voter.folder, "--urls", urls, "--voters", voter.address)
    ticket = (urls / "restore.id").read_text()
    shell(f"mv {urls}/* {cluster.folder}")
    cluster.url = (cluster.folder / "admin.url").read_text().strip()

    def join(host):
        return cluster.offline("restore", "--dir", host.folder, "--join", ticket, "--json")

    assert join(store).returncode == 0
    for host in cluster.hosts:
        host.start(formats=False)
        host.await_waiting("has no label")
        host.stop()
        (host.folder / "extents/5-1.extent").touch()
        assert "another cluster" in join(host).stderr
        shell(f"cd {host.folder}; rm -r extents; mv ../late-{host.folder.name} extents")
        assert [json.loads(join(host).stdout)["changed"] for _ in range(2)] == [True, False]
    assert cluster.up().connect().get("m", "w", 1, timeout=PATIENCE)[0] == 7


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
