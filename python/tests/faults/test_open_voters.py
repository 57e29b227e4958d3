"""Open bugs of voters and of the commands that operators run on them."""

import json
import signal

from known import known_bug

from .rig import publish, shell, until, within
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
