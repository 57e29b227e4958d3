"""A store that can call others, and that nobody can call."""

from .rig import PATIENCE, publish, until

WALL = (
    "table ip wall { chain i { type filter hook input priority 0; tcp dport 7400 reject with tcp reset; }; }"
)


def test_the_copies_of_a_store_that_takes_no_connections_are_made_elsewhere(make_cluster):
    cluster = make_cluster(["catalog"] + ["store"] * 3)
    voter, walled, partner, spare = cluster.hosts
    assert publish(cluster.up([voter, walled, partner]).connect(), "m", 7) == 1
    walled.run("nft -f -", WALL)
    spare.start()

    def is_repaired():
        problems = cluster.status().get("problems", [])
        return len(problems) == 1 and f"{walled.address} is down" in problems[0]

    until(is_repaired, "a second copy within reach")
    until(lambda: "the leader can't connect to this store" in walled.log.read_text(), "the store to hear")
    partner.stop()
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 7
    walled.run("nft delete table ip wall")
    cluster.up([partner])
