"""A reader that can't renew its own hold, or report its own version."""

import contextlib
import select
import signal
import time
from pathlib import Path

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, publish, until, within


def test_a_paused_reader_keeps_its_version_when_its_node_dies(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, host = cluster.connect(), cluster.hosts[2]
    store.configure("m", retain=1, timeout=30)
    assert publish(store, "m", 7) == 1
    holder = Remote(host)
    assert holder("held = reshard.connect(timeout=60).hold('m', timeout=60)\nheld.version") == "1"
    holder.process.send_signal(signal.SIGSTOP)
    assert publish(store, "m", 8) == 2
    until(lambda: [it["version"] for it in cluster.status().get("holds", ())] == [1], "the hold")
    host.stop()
    assert not within(45, lambda: 1 not in store.versions("m", timeout=30)), "the held version was deleted"


@pytest.mark.parametrize("role", ["stager", "bare"])
def test_a_wait_for_all_readers_does_not_pass_over_a_paused_one(make_cluster, role):
    cluster = make_cluster(["voter"] * 3 + [role]).up()
    store, host, out = cluster.connect(), cluster.hosts[3], np.zeros(1024, np.int32)
    publish(store, "m", 7)
    paused, running = Remote(host), store.reader("m", [reshard.Shard("w", out)])
    paused("reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))])\n0")
    assert paused("reader.fetch()") == "1"
    assert running.fetch(publish(store, "m", 8), timeout=PATIENCE) == 2
    store.wait_applied("m", 1, count=1, timeout=PATIENCE)
    paused.process.send_signal(signal.SIGSTOP)
    (host if role == "stager" else cluster.leader()).stop()
    with pytest.raises(reshard.Timeout):
        store.wait_applied("m", 2, timeout=50)
    paused.process.kill()
    # Its node's lifeline shows its death. Without one, nothing tells it from a reader that is paused.
    if role == "bare":
        assert cluster.cli("release", "m", timeout=PATIENCE).returncode == 0
    store.wait_applied("m", 2, timeout=PATIENCE)


def open_reader(host, name: str) -> Remote:
    remote, shards = Remote(host), "[reshard.Shard('w', np.zeros(1024, np.int32))]"
    assert remote(f"reader = reshard.connect().reader('m', {shards}, name={name!r})\nreader.fetch()") == "1"
    return remote


def names(store) -> list[str]:
    return [it.name for it in store.readers("m", timeout=PATIENCE)]


def test_a_reader_that_is_killed_with_its_node_leaves_the_list_though_a_neighbour_runs_on(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["stager"]).up()
    store, host = cluster.connect(), cluster.hosts[5]
    publish(store, "m", 7)
    killed, _running = open_reader(host, "killed"), open_reader(host, "running")

    def lifelines():
        return {it.name.split("-")[1] for it in host.socket.with_suffix(".sock.holds").glob("*")}

    # The claims must follow the node's lifeline to a new leader.
    earlier = until(lifelines, "the claims")
    cluster.leader().stop()
    until(lambda: (now := lifelines()) and not now & earlier, "new claims")
    store.wait_applied("m", 1, timeout=PATIENCE)
    host.node.send_signal(signal.SIGSTOP)
    killed.process.kill()
    host.stop()
    until(lambda: names(store) == ["running"], "the dead reader to leave")


def claims(host) -> set[str]:
    """The ids of the claims that a process has open."""

    def is_locked(path):
        with contextlib.suppress(FileNotFoundError):
            return f":{path.stat().st_ino} " in Path("/proc/locks").read_text()

    files = host.socket.with_suffix(".sock.holds").glob("*")
    return {it.name.split("-")[0] for it in files if is_locked(it)}


@pytest.mark.parametrize("restarts", [1, 10])
def test_a_reader_stays_listed_if_its_node_restarts_while_it_is_cut_off(make_cluster, restarts):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, host = cluster.connect(), cluster.hosts[2]
    publish(store, "m", 7)
    killed, paused = open_reader(host, "killed"), open_reader(host, "paused")
    store.wait_applied("m", 1, count=2, timeout=PATIENCE)
    until(lambda: not cluster.status().get("holds", ()) and len(claims(host)) == 2, "the holds to end")
    heal, given = cluster.cut([host]), claims(host)
    for _ in range(restarts):
        host.stop()
        host.start()
        until(lambda old=given: len(claims(host) - old) == 2, "claims that the leader has yet to hear of")
        given |= claims(host)
    assert len(claims(host)) <= 2 * 9
    paused.process.send_signal(signal.SIGSTOP)
    host.stop()
    killed.process.kill()
    killed.process.wait()
    heal()
    host.start()
    until(lambda: "killed" not in names(store), "the dead reader to leave")
    assert names(store) == ["paused"]

    paused.process.send_signal(signal.SIGCONT)
    until(lambda: (now := claims(host)) and not now & given, "the earlier claims to be closed")
    paused("reader.close()")
    until(lambda: names(store) == [] and not claims(host), "the closed reader to leave")


def test_after_a_restart_of_all_nodes_a_dead_reader_leaves_the_list_and_a_paused_one_stays(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    store, host = cluster.connect(), cluster.hosts[1]
    publish(store, "m", 7)
    killed, paused = open_reader(host, "killed"), open_reader(host, "paused")
    until(
        lambda: any(b"paused" in it.read_bytes() for it in cluster.hosts[0].folder.glob("census")), "a copy"
    )
    for it in killed, paused:
        it.process.send_signal(signal.SIGSTOP)
    for it in cluster.hosts:
        it.stop()
    killed.process.kill()
    cluster.up()
    until(lambda: names(store) == ["paused"], "the dead reader to leave")
    paused.process.kill()
    until(lambda: names(store) == [], "the other to leave")


def test_a_clean_stop_keeps_a_reader_that_has_just_opened(make_cluster):
    cluster = make_cluster(["voter", "store", "bare"]).up()
    store, (voter, _, host) = cluster.connect(), cluster.hosts
    publish(store, "m", 7)
    paused = open_reader(host, "paused")
    store.wait_applied("m", 1, count=1, timeout=PATIENCE)
    paused.process.send_signal(signal.SIGSTOP)
    voter.stop(signal.SIGTERM)
    cluster.up([voter])
    assert names(store) == ["paused"]


def test_a_reader_that_opens_while_the_catalog_stalls_is_listed(make_cluster):
    cluster = make_cluster(["voter", "store", "bare"]).up()
    store, (voter, _, host) = cluster.connect(), cluster.hosts
    paused = Remote(host)
    assert paused("store = reshard.connect()\nstore.versions('m')") == "[]"
    voter.node.send_signal(signal.SIGSTOP)
    paused.send("reader = store.reader('m', [reshard.Shard('w', np.zeros(4, np.int32))], name='paused')\n0")
    # The stall lasts for 3 s, or as long as the opening.
    if not select.select([paused.process.stdout], [], [], 3)[0]:
        voter.node.send_signal(signal.SIGCONT)
    assert paused.receive() == "0"
    paused.process.send_signal(signal.SIGSTOP)
    voter.stop(signal.SIGTERM)
    cluster.up([voter])
    assert names(store) == ["paused"]


def test_a_restarted_voter_passes_the_check_only_with_the_present_list(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"]).up()
    store, leader = cluster.connect(), cluster.leader()
    follower = next(it for it in cluster.hosts if it is not leader)
    publish(store, "m", 7)
    follower.stop(signal.SIGTERM)
    _reader = open_reader(cluster.hosts[3], "newcomer")
    store.wait_applied("m", 1, count=1, timeout=PATIENCE)
    cluster.up([follower])
    follower.stop(signal.SIGTERM)
    assert any(b"newcomer" in it.read_bytes() for it in follower.folder.glob("census"))


def test_a_leader_with_an_old_copy_of_the_list_takes_the_newer_one(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["bare"]).up()
    store, leader, host = cluster.connect(), cluster.leader(), cluster.hosts[5]
    voters = cluster.of("catalog")
    informed = next(it for it in voters if it is not leader)
    stale = [it for it in voters if it is not informed]
    publish(store, "m", 7)

    def has(voter, name):
        return any(name in it.read_bytes() for it in voter.folder.glob("census"))

    def blocks_draft(voter):
        with contextlib.suppress(FileExistsError):
            (voter.folder / "census.new").mkdir()
            return True

    closed = open_reader(host, "closed")
    until(lambda: all(has(it, b"closed") for it in voters), "the copies")
    # The drafts of their next copies can't be written.
    for it in stale:
        until(lambda it=it: blocks_draft(it), "the last save to end")
    closed("reader.close()")
    paused = open_reader(host, "paused")
    until(lambda: has(informed, b"paused") and not has(informed, b"closed"), "a newer copy")
    paused.process.send_signal(signal.SIGSTOP)
    informed.stop(signal.SIGTERM)
    # With the longer log, only a stale voter can be elected.
    store.configure("m", retain=3, timeout=PATIENCE)
    for it in stale:
        it.node.kill()
    for it in stale:
        it.stop()
        (it.folder / "census.new").rmdir()
    assert cluster.up(voters).leader() in stale
    assert names(store) == ["paused"]


def test_a_node_that_stops_reports_the_readers_that_end_with_it_and_keeps_a_paused_one(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, host = cluster.connect(), cluster.hosts[2]
    publish(store, "m", 7)
    ending, paused = open_reader(host, "ending"), open_reader(host, "paused")
    # This keeps the node's lifeline open.
    assert paused("held = reshard.connect().hold('m')\nheld.version") == "1"
    store.wait_applied("m", 1, count=2, timeout=PATIENCE)
    for it in paused, ending:
        it.process.send_signal(signal.SIGSTOP)

    # A node reports an earlier end like any other, so this one comes when it has hung up on its readers.
    def connections():
        sockets = Path(f"/proc/{paused.process.pid}/net/unix").read_text()
        return sockets.count(str(host.socket))

    before = connections()
    host.node.terminate()
    deadline = time.monotonic() + PATIENCE
    # `until` looks too seldom, since the node watches the claims for only a second.
    while connections() > before - 2:
        assert time.monotonic() < deadline, "waited in vain for the node to hang up"
        time.sleep(0.001)
    ending.process.kill()
    host.node.wait()
    until(lambda: names(store) == ["paused"], "the dead reader to leave")
    assert [it["version"] for it in cluster.status()["holds"]] == [1]
