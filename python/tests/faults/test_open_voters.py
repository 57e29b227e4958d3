"""Open bugs of voters and of the commands that operators run on them."""

import json
import signal

from known import known_bug

from .rig import publish, shell
from .test_revocations import issue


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
