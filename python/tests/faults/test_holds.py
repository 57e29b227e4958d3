"""What the leader takes for a holder's death."""

import time

from .rig import Remote, publish, until


def test_a_holder_whose_connections_are_reset_keeps_its_version_and_a_dead_one_does_not(make_cluster):
    cluster = make_cluster(["voter", "store", "bare", "bare"]).up()
    store, holders = cluster.connect(), [Remote(it) for it in cluster.of("bare")]
    for version, holder in enumerate(holders, 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect(node=False).hold('m')\nheld.version") == str(version)
    # A busy machine may need a second round of renewals for the lifelines.
    time.sleep(7)
    reset = "meta l4proto tcp reject with tcp reset;"
    rule = f"table ip wall {{ chain i {{ type filter hook input priority 0; {reset} }}; }}"
    cluster.hosts[2].run("nft -f -", rule)

    def held():
        return {it["version"]: it["silent"] for it in until(cluster.status, "a status")["holds"]}

    # The leader has probed the idle lifeline by then, and the second hold ends later than the first would.
    until(lambda: held().get(1, 1), "the first hold to fall silent")
    holders[1].process.kill()
    until(lambda: held().keys() <= {1}, "the dead holder's hold to end")
    assert held() == {1: 1}


def test_a_stager_does_not_end_the_holds_of_another_that_has_its_address(make_cluster):
    cluster = make_cluster(["voter", "store", "stager", "stager", "bare"])
    cut_off, twin, bare = cluster.hosts[2:]
    cut_off.address = twin.address = "127.0.0.1:7400"
    cluster.up()
    until(lambda: all("has started" in it.log.read_text() for it in (cut_off, twin)), "both stagers")
    store, holders = cluster.connect(), [Remote(cut_off), Remote(bare)]
    for version, holder in enumerate(holders, 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect().hold('m')\nheld.version") == str(version)

    def held():
        return {it["version"] for it in until(cluster.status, "a status")["holds"]}

    cluster.cut([cut_off])
    # The second holder has its lifeline by then, and its hold ends later than the first would.
    time.sleep(7)
    holders[1].process.kill()
    until(lambda: 2 not in held(), "the dead holder's hold to end")
    assert 1 in held()
