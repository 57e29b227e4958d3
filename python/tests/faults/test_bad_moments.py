"""Ordinary events that meet a full link, a launch that is still gathering, or a full pipe."""

import select
import time

from known import known_bug

from .rig import Remote, publish, until, within

#: Seconds for an answer. These tests are expected to fail, so none may wait long for it.
LIMIT = 30

READ_FOREVER = """
import contextlib, threading
store = reshard.connect(node=False)
def read():
    while True:
        with contextlib.suppress(reshard.Error):
            store.hold("big").get("w")
for _ in range(5):
    threading.Thread(target=read, daemon=True).start()
0"""
OPEN = """
shards = [reshard.Shard("w", np.zeros(4), (4 * {rank},), (8,))]
writer = store.writer("m", shards, rank={rank}, world_size=2, run="job", timeout=60)
writer.publish(step=1).wait(timeout=20)"""


def answer(remote: Remote) -> str:
    assert select.select([remote.process.stdout], [], [], LIMIT)[0], "the client gave no answer"
    return remote.receive()


def test_readers_that_fill_the_links_depose_no_leader(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"], ["--threads", "2"]).up()
    voters = cluster.of("voter")
    publish(cluster.connect(), "big", 1, size=4 << 20)

    def count(words):
        return sum(it.log.read_text().count(words) for it in voters)

    elections = count("this voter leads")
    for host in voters:
        host.run("tc qdisc add dev eth0 root tbf rate 8mbit burst 32k limit 60k")
    readers = [Remote(cluster.hosts[3]) for _ in range(6)]
    for reader in readers:
        reader.send(READ_FOREVER)
    assert {answer(it) for it in readers} == {"0"}
    assert not within(80, lambda: count("large packets") and count("this voter leads") > elections)


@known_bug("dead-opening-ends-a-gathering-launch")
def test_a_dead_ranks_opening_does_not_end_a_launch_that_is_gathering(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"] * 3, ["--threads", "2"]).up()
    old, first, second = ranks = [Remote(host) for host in cluster.of("bare")]
    for rank in ranks:
        rank.send(f"store = reshard.connect(node=False)\nstore.latest('m', timeout={LIMIT})")
    assert {answer(it) for it in ranks} == {"None"}

    # The packets are lost on arrival, so the sender's kernel keeps sending them after its process has died.
    chain = f"chain i {{ type filter hook input priority 0; ip saddr {cluster.hosts[3].ip} drop; }}"
    for host in cluster.of("voter"):
        host.run("nft -f -", f"table ip lost {{ {chain}; }}")
    old.send(OPEN.format(rank=0))
    time.sleep(0.5)
    old.process.kill()
    old.process.wait(LIMIT)
    first.send(OPEN.format(rank=0))
    until(lambda: [it["waiting_for"] for it in cluster.status().get("groups", ())] == [[1]], "the new rank 0")
    for host in cluster.of("voter"):
        host.run("nft delete table ip lost")
    # Rank 1 is still loading its checkpoint when the old opening is sent again.
    time.sleep(12)
    second.send(OPEN.format(rank=1))
    assert answer(first) == "1"
