"""A reader that opens while its node can't tell the leader of it."""

import signal

from conftest import is_stopped

from .rig import PATIENCE, Remote, publish, until

OPEN = "reader = store.reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))], name='it', timeout=3)\n0"


def listed(store) -> list:
    return [(it.name, it.version) for it in store.readers("m", timeout=PATIENCE)]


def fetch_and_die(store, worker: Remote) -> None:
    assert worker("reader.fetch()") == "1"
    store.wait_applied("m", 1, count=1, timeout=PATIENCE)
    worker.process.kill()
    until(lambda: listed(store) == [], "the dead reader to leave")


def test_a_reader_that_opens_behind_a_paused_node_is_listed(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, host = cluster.connect(), cluster.hosts[2]
    publish(store, "m", 7)
    worker = Remote(host)
    assert worker("store = reshard.connect()\nstore.latest('m')") == "1"
    host.node.send_signal(signal.SIGSTOP)
    until(lambda: is_stopped(host.node.pid), "all of its threads to stop")
    # This finds the node silent.
    assert worker("store.hold('m', 1).close()") == "None"
    assert worker(OPEN) == "0"
    until(lambda: listed(store) == [("it", None)], "the reader to be listed")
    host.node.send_signal(signal.SIGCONT)
    fetch_and_die(store, worker)


def test_a_reader_that_opens_behind_a_node_without_a_catalog_is_listed(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"])
    voter, _, host = cluster.hosts
    store = cluster.up(cluster.hosts[:2]).connect()
    publish(store, "m", 7)
    url = host.url_file.read_text()
    host.url_file.write_text(url.replace(voter.address, f"{voter.ip}:7401"))
    host.start()
    until(host.socket.exists, "the node")
    worker = Remote(host)
    assert worker(f"store = reshard.connect()\n{OPEN}") == "0"
    until(lambda: listed(store) == [("it", None)], "the reader to be listed")
    host.stop()
    host.url_file.write_text(url)
    host.start()
    fetch_and_die(store, worker)
