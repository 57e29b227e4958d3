"""Voters that have no room for their logs."""

import contextlib
import itertools
import resource

import numpy as np

import reshard

from .rig import PATIENCE, Host, publish, shell, until


def write_until_its_voter_fails(cluster, victim: Host, before_each_round=lambda: None) -> None:
    client, pins = cluster.connect(), itertools.count()
    publish(client, "m", 7)

    def has_failed():
        before_each_round()
        for number in itertools.islice(pins, 50):
            client.pin("m", 1, f"p{number:0200}", timeout=PATIENCE)
        return "cannot write the Raft log" in victim.log.read_text()

    until(has_failed, "the voter to fail")


def test_a_node_runs_on_while_a_limit_keeps_its_voter_from_writing(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    victim = cluster.hosts[0]
    # As with a user's quota, writes fail although the file system has room.
    resource.prlimit(victim.node.pid, resource.RLIMIT_FSIZE, (20_000, resource.RLIM_INFINITY))
    write_until_its_voter_fails(cluster, victim)
    until(lambda: "the disk has room" in victim.log.read_text(), "another try")
    resource.prlimit(victim.node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    until(cluster.is_healthy, "the voter to return")
    assert victim.log.read_text().count("the node has started") == 1


def test_the_status_names_the_full_disk_of_a_voter(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2, founders=[1, 2])
    victim = cluster.hosts[0]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    cluster.up()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    write_until_its_voter_fails(cluster, victim, lambda: shell(f"! cat /dev/zero >>{victim.folder}/filler"))

    def problems():
        return [it for it in cluster.status().get("problems", ()) if victim.address in it]

    until(lambda: any("disk" in it for it in problems()), "the status to name the disk")


def test_a_voter_returns_although_its_versions_in_memory_exceed_its_disk(make_cluster):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"], founders=[1, 2])
    victim = cluster.hosts[0]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    client = cluster.up().connect()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    client.configure("large", durability="memory")
    values = np.random.default_rng(1).integers(0, 1 << 31, 20 << 20, dtype=np.int32)
    with client.writer("large", [reshard.Shard("w", values)], timeout=PATIENCE) as writer:
        writer.publish().wait(timeout=PATIENCE)
    write_until_its_voter_fails(cluster, victim, lambda: shell(f"! cat /dev/zero >>{victim.folder}/filler"))
    until(lambda: victim.address in str(cluster.status().get("problems")), "the status to name it")
    (victim.folder / "filler").unlink()
    until(cluster.is_healthy, "the voter to return")


def test_the_only_voter_leads_again_each_time_that_there_is_room(make_cluster):
    cluster = make_cluster(["voter", "store"])
    victim = cluster.hosts[0]
    founded = victim.folder.rename(cluster.folder / "founded")
    shell(f"mkdir {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    shell(f"cp -a {founded}/. {victim.folder}")
    victim.pass_for_snapshot()
    client, pins, confirmed = cluster.up().connect(), itertools.count(), []
    publish(client, "m", 7)

    def failures():
        return victim.log.read_text().count("runs on without its voter")

    for _ in range(2):
        before = failures()
        while failures() == before:
            shell(f"! cat /dev/zero >>{victim.folder}/filler")
            with contextlib.suppress(reshard.Timeout, reshard.Unavailable):
                for name in (f"p{number:0200}" for number in itertools.islice(pins, 50)):
                    client.pin("m", 1, name, timeout=2)
                    confirmed.append(name)
        (victim.folder / "filler").unlink()
        version = publish(client, "m", 8)
        assert client.get("m", "w", version, timeout=PATIENCE)[0] == 8
    shown = cluster.cli("show", "m", 1, "--json", timeout=PATIENCE).stdout
    assert confirmed and all(name in shown for name in confirmed)
    assert victim.log.read_text().count("the node has started") == 1


def test_a_damaged_log_on_a_full_disk_is_set_aside_once_there_is_room(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2, founders=[1, 2])
    victim = cluster.hosts[0]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o nr_inodes=64,mode=700 none {victim.folder}")
    cluster.up()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    victim.stop()
    log = victim.folder / "catalog" / "log.redb"
    log.write_bytes(b"x" * log.stat().st_size)
    shell(f"cd {victim.folder}; ! touch $(seq 64) 2>/dev/null")
    victim.start()
    until(lambda: "the node runs without its voter" in victim.log.read_text(), "the voter to fail")
    victim.stop()
    shell(f"rm {victim.folder}/[0-9]*")
    victim.start()
    until(lambda: "It is set aside" in victim.log.read_text(), "a new log")
    until(cluster.is_healthy, "the voter to return")
