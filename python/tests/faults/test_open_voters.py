"""Open bugs of voters and of the commands that operators run on them."""

import signal

from known import known_bug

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
