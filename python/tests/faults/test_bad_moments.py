"""Ordinary events that meet a full link."""

import select

from .rig import PATIENCE, Remote, publish, within

READ_FOREVER = """
import contextlib, threading
def read():
    while True:
        with contextlib.suppress(reshard.Error):
            store.hold("big").get("w")
for _ in range(5):
    threading.Thread(target=read, daemon=True).start()
0"""


def answer(remote: Remote) -> str:
    assert select.select([remote.process.stdout], [], [], PATIENCE)[0], "the client gave no answer"
    return remote.receive()


def test_readers_that_fill_the_links_depose_no_leader(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"], ["--threads", "2"]).up()
    voters = cluster.of("voter")
    publish(cluster.connect(), "big", 1, size=4 << 20)

    def count(words):
        return sum(it.log.read_text().count(words) for it in voters)

    elections = count("this voter leads")
    readers = [Remote(cluster.hosts[3]) for _ in range(6)]
    # All connect while the links are free.
    for reader in readers:
        reader.send(f"store = reshard.connect(node=False, timeout={PATIENCE})\n0")
    assert {answer(it) for it in readers} == {"0"}
    for host in voters:
        host.run("tc qdisc add dev eth0 root tbf rate 8mbit burst 32k limit 60k")
    for reader in readers:
        reader.send(READ_FOREVER)
    assert {answer(it) for it in readers} == {"0"}
    assert not within(80, lambda: count("large packets") and count("this voter leads") > elections)
