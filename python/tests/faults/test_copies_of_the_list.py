"""The voters' copies of the list of readers, from which a new leader learns of those that are silent."""

import contextlib
import signal

import numpy as np
import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, publish, until
from .test_paused_readers import names, open_reader


def has(voter, name: str) -> bool:
    return any(name.encode() in it.read_bytes() for it in voter.folder.glob("census"))


def mute(voter):
    """It still takes the log and votes, but its own calls fail, and so its copy ages. Returns the undo."""
    rules = """table ip mute {
        chain leaving { type filter hook output priority 0; tcp dport 7400 tcp flags & rst == 0 @; }
        chain arriving { type filter hook input priority 0; tcp sport 7400 tcp flags & rst == 0 @; }
    }
    """
    voter.run("nft -f -", rules.replace("@", "reject with tcp reset"))
    return lambda: voter.run("nft delete table ip mute")


@contextlib.contextmanager
def before_the_newer_copy_comes(cluster, open_readers, expected: list[str]):
    """The readers open, and a voter that has missed that comes to lead. The other's copy comes at the end."""
    store, leader = cluster.connect(), cluster.leader()
    stale, informed = (it for it in cluster.of("catalog") if it is not leader)
    unmute_stale = mute(stale)
    opened = open_readers()
    until(lambda: all(has(informed, it) for it in expected), "a newer copy")
    unmute_informed = mute(informed)
    # With the longer log, only the stale voter can be elected.
    cluster.cut([informed], [leader])
    store.configure("m", retain=3, timeout=PATIENCE)
    leader.stop()
    unmute_stale()
    assert cluster.leader() is stale
    yield opened
    unmute_informed()
    # No wait without a count returns until the leader has seen a majority's copies.
    with store.reader("m", [reshard.Shard("w", np.zeros(1024, np.int32))], name="probe") as probe:
        store.wait_applied("m", probe.fetch(timeout=PATIENCE), match="probe", timeout=PATIENCE)


def others(store) -> list[str]:
    return [it for it in names(store) if it != "probe"]


def test_a_long_list_is_handed_to_a_leader_with_an_old_copy(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["bare"]).up()
    store, expected = cluster.connect(), [f"reader-{it:03}" for it in range(600)]
    publish(store, "m", 7)

    def open_and_pause():
        fleet = Remote(cluster.hosts[5])
        fleet("from concurrent.futures import ThreadPoolExecutor\nstore = reshard.connect()\n0")
        fleet("def one(name): return store.reader('m', [reshard.Shard('w', np.zeros(4))], name=name)\n0")
        assert fleet(f"fleet = list(ThreadPoolExecutor(64).map(one, {expected}))\nlen(fleet)") == "600"
        until(lambda: names(store) == expected, "the whole list")
        fleet.process.send_signal(signal.SIGSTOP)
        return fleet

    with before_the_newer_copy_comes(cluster, open_and_pause, expected):
        assert names(store) == []
    assert others(store) == expected


def test_a_late_copy_does_not_bring_back_a_reader_that_has_closed(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["bare"]).up()
    store, host = cluster.connect(), cluster.hosts[5]
    publish(store, "m", 7)
    with before_the_newer_copy_comes(cluster, lambda: open_reader(host, "closing"), ["closing"]) as closing:
        until(lambda: names(store) == ["closing"], "the reader to find the new leader")
        closing("reader.close()")
        until(lambda: names(store) == [], "the reader to leave")
        closing.process.kill()
        closing.process.wait()
        assert names(store) == []
    assert others(store) == []


@pytest.mark.parametrize(
    ("role", "was_away"),
    [
        ("bare", False),
        ("stager", False),
        ("stager", True),
        pytest.param("bare", True, marks=known_bug("force-loses-a-paused-reader", certain=True)),
    ],
)
def test_a_forced_majority_keeps_a_paused_reader(make_cluster, role, was_away):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + [role]).up()
    store, leader, voters = cluster.connect(), cluster.leader(), cluster.of("catalog")
    survivor = next(it for it in voters if it is not leader)
    publish(store, "m", 7)
    if was_away:
        survivor.stop()
    paused = open_reader(cluster.hosts[5], "paused")
    until(lambda: all(has(it, "paused") for it in voters if it.node), "the copies")
    paused.process.send_signal(signal.SIGSTOP)
    for voter in voters:
        voter.stop()
    assert cluster.offline("force-majority", "--dir", survivor.folder).returncode == 0
    store = cluster.up([survivor]).connect()
    version = publish(store, "m", 8)
    running = store.reader("m", [reshard.Shard("w", np.zeros(1024, np.int32))], name="running")
    assert running.fetch(version, timeout=PATIENCE) == version
    store.wait_applied("m", version, match="running", timeout=PATIENCE)
    assert names(store) == ["paused", "running"]
