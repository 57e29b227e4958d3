"""Open bugs of voters and of the commands that operators run on them."""

import itertools
import json
import resource
import signal

import numpy as np
from known import known_bug

import reshard

from .rig import PATIENCE, Host, publish, shell, until, within
from .test_full_restores import restore_in_place
from .test_revocations import issue


@known_bug("live-backup-restored-after-a-crash")
def test_a_backup_of_a_running_voter_shows_after_a_crash_that_follows_at_once(make_cluster):
    cluster = make_cluster(["catalog"])
    (host,) = cluster.hosts
    host.start()
    until(cluster.status, "a leader")
    client, origin = cluster.connect(), host.folder / "catalog/log.origin"
    earlier = origin.read_bytes()
    client.configure("m", retain=6)
    # The voter marks its folder anew at most once a second, and the rest fits in that second.
    within(5, lambda: origin.read_bytes() != earlier)
    shell(f"cp -a {host.folder} {host.folder.with_suffix('.backup')}")
    client.configure("m", retain=7)
    host.stop()
    restore_in_place(cluster, [host])


@known_bug("live-backup-restored-after-a-crash")
def test_a_backup_of_a_running_voter_shows_on_a_disk_without_free_inodes(make_cluster):
    cluster = make_cluster(["catalog"])
    (host,) = cluster.hosts
    founded = host.folder.rename(cluster.folder / "founded")
    shell(f"mkdir {host.folder}; mount -t tmpfs -o nr_inodes=64,mode=700 none {host.folder}")
    shell(f"cp -a {founded}/. {host.folder}; rm {host.folder}/catalog/log.origin -f")
    host.start()
    until(cluster.status, "a leader")
    # The second time takes the inodes of any draft that the voter had open.
    for _ in range(2):
        shell(f"cd {host.folder}; ! touch $(seq 64) 2>/dev/null")
        cluster.connect().configure("m", retain=6)
    shell(f"cp -a {host.folder} {host.folder.with_suffix('.backup')}")
    cluster.connect().configure("m", retain=7)
    host.stop(signal.SIGTERM)
    restore_in_place(cluster, [host])


@known_bug("revoke-counts-a-killed-voter")
def test_a_revocation_does_not_count_on_a_voter_that_was_just_killed(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2)
    first, second, third = cluster.of("catalog")
    cluster.up()
    third.url_file = issue(cluster, "node", "own")
    third.stop(signal.SIGTERM)
    cluster.up([third])
    # A leader refuses to revoke its own credential.
    while (leader := cluster.leader()) is third:
        third.stop(signal.SIGTERM)
        cluster.up([third])
    (second if leader is first else first).stop()
    ran = cluster.cli("credential", "revoke", third.url_file, timeout=10)
    assert ran.returncode != 0, ran


@known_bug("force-prints-too-low-a-floor")
def test_numbers_go_on_from_the_floor_that_a_force_prints(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    voter, backup = cluster.hosts[0], cluster.folder / "backup"
    voter.stop(signal.SIGTERM)
    shell(f"cp -a {voter.folder} {backup}")
    publish(cluster.up([voter]).connect(), "m", 7, version=5 * 10**12 + 1)
    voter.stop(signal.SIGTERM)
    voter.restore(backup)
    printed = json.loads(cluster.offline("force-majority", "--dir", voter.folder, "--json").stdout)
    assert publish(cluster.up([voter]).connect(), "m", 8) == printed["numbers_above"] + 1


def write_until_its_voter_fails(cluster, victim: Host, before_each_round=lambda: None) -> None:
    client, pins = cluster.connect(), itertools.count()
    publish(client, "m", 7)

    def has_failed():
        before_each_round()
        for number in itertools.islice(pins, 50):
            client.pin("m", 1, f"p{number:0200}", timeout=PATIENCE)
        return "cannot write the Raft log" in victim.log.read_text()

    until(has_failed, "the voter to fail")


@known_bug("quota-restarts-a-voters-node")
def test_a_node_runs_on_while_a_limit_keeps_its_voter_from_writing(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    victim = cluster.hosts[0]
    # As with a user's quota, writes fail although the file system has room.
    resource.prlimit(victim.node.pid, resource.RLIMIT_FSIZE, (20_000, 20_000))
    write_until_its_voter_fails(cluster, victim)
    assert not within(10, lambda: victim.log.read_text().count("the node has started") > 2)
    assert victim.node.poll() is None


@known_bug("status-hides-a-voters-full-disk")
def test_the_status_names_the_full_disk_of_a_voter(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2, founders=[1, 2])
    victim = cluster.hosts[0]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    cluster.up()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    write_until_its_voter_fails(cluster, victim, lambda: shell(f"! cat /dev/zero >>{victim.folder}/filler"))

    def problems():
        return [it for it in cluster.status().get("problems", ()) if victim.address in it]

    assert within(10, lambda: any("disk" in it for it in problems())), problems()


@known_bug("voters-wait-for-room-for-ever")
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
    assert within(15, cluster.is_healthy), victim.log.read_text()
