"""A read that named no number leaves a version that can't be read for one that can."""

import contextlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, publish, until

ROLES = ["catalog", "store", "store", "store", "store", "stager"]
SIZE = 1024


def strand(cluster, store, value: int, **options):
    """Commit a version on the first two stores, and give those. The other two are up afterwards."""
    holders, spares = cluster.hosts[1:3], cluster.hosts[3:5]
    publish(store, "m", value, **options)
    cluster.up(spares)
    return holders


def start(make_cluster):
    cluster = make_cluster(ROLES)
    cluster.up([*cluster.hosts[:3], cluster.hosts[5]])
    store = cluster.connect()
    store.configure("m", retain=10)
    return cluster, store


def connect(cluster, has_node: bool) -> reshard.Store:
    return reshard.connect(cluster.url, socket=cluster.hosts[5].socket, node=has_node, timeout=PATIENCE)


def open_reader(cluster, has_node: bool):
    weights = np.zeros(SIZE, np.int32)
    return connect(cluster, has_node).reader("m", [reshard.Shard("w", weights)]), weights


def await_holds(cluster, count: int) -> None:
    until(lambda: sum(it["holds"] for it in cluster.status().get("holds", ())) >= count, "the holds")


def test_only_a_read_by_number_stays_with_a_version_whose_stores_are_gone(make_cluster):
    cluster, store = start(make_cluster)
    holders = strand(cluster, store, 1, pin="prod")
    calls = [{}, {"after": 0}, {"version": "prod"}, {"version": "prod", "changed_from": 0}]
    readers = [(open_reader(cluster, has_node), call) for has_node in (False, True) for call in calls]
    (poller, polled), (patient, _) = open_reader(cluster, True), open_reader(cluster, False)
    for host in holders:
        host.stop()

    def poll():
        with contextlib.suppress(reshard.Timeout):
            return poller.fetch(after=0, timeout=0)

    with ThreadPoolExecutor(16) as pool:
        fetches = [pool.submit(reader.fetch, **call, timeout=PATIENCE) for (reader, _), call in readers]
        got = pool.submit(connect(cluster, False).get, "m", "w", timeout=PATIENCE)
        by_number = pool.submit(patient.fetch, 1, timeout=PATIENCE)
        assert poll() is None
        await_holds(cluster, 10)
        publish(store, "m", 2)
        store.pin("m", 2, "prod", move=True)
        assert [fetch.result() for fetch in fetches] == [2] * len(readers)
        assert all(set(weights) == {2} for (_, weights), _ in readers) and set(got.result()) == {2}
        assert until(poll, "a version") == 2 and set(polled) == {2}
        holders[0].start()
        assert by_number.result() == 1


def test_a_load_moves_on_like_a_fetch(make_cluster):
    cluster, store = start(make_cluster)
    holders = strand(cluster, store, 1, pin="prod")
    readers = {version: open_reader(cluster, False) for version in (None, "prod", 1)}
    for host in holders:
        host.stop()
    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(reader.load, it, timeout=PATIENCE) for it, (reader, _) in readers.items()]
        await_holds(cluster, 3)
        publish(store, "m", 2)
        store.pin("m", 2, "prod", move=True)
        assert [load.result() for load in loads[:2]] == [2, 2]
        holders[0].start()
        assert loads[2].result() == 1
    assert [set(weights) for _, weights in readers.values()] == [{2}, {2}, {1}]


def test_a_read_leaves_an_unreadable_version_that_is_removed(make_cluster):
    cluster, store = start(make_cluster)
    holders = strand(cluster, store, 1)
    watchers = [open_reader(cluster, has_node)[0] for has_node in (False, True)]
    latest, _ = open_reader(cluster, False)
    for host in holders:
        host.stop()
    with ThreadPoolExecutor() as pool:
        watches = [pool.submit(reader.fetch, after=0, timeout=PATIENCE) for reader in watchers]
        refused = pool.submit(latest.fetch, timeout=PATIENCE)
        await_holds(cluster, 3)
        store.remove("m", 1)
        with pytest.raises(reshard.NotFound):
            refused.result()
        until(lambda: cluster.status().get("holds") == [], "the watches to let go")
        publish(store, "m", 2)
        assert [watch.result() for watch in watches] == [2, 2]


@pytest.mark.parametrize("has_node", [False, True])
def test_a_fetch_moves_on_if_it_cannot_pull_what_its_arrays_lack(make_cluster, has_node):
    cluster, store = start(make_cluster)
    reader, weights = open_reader(cluster, has_node)
    holders = strand(cluster, store, 1)
    assert reader.fetch() == 1
    # The node would still have the whole version.
    cluster.hosts[5].stop()
    cluster.up([cluster.hosts[5]])
    # The next call finds this version's patches staged.
    with reader.stage(after=0) as staged:
        staged._native.set_aside()
    weights[:] = 0
    for host in holders:
        host.stop()
    publish(store, "m", 2)
    assert reader.fetch(after=0, timeout=PATIENCE) == 2 and set(weights) == {2}


def test_a_fetch_moves_on_each_time_that_its_pin_leaves_what_its_arrays_lack(make_cluster, monkeypatch):
    cluster, store = start(make_cluster)
    reader, weights = open_reader(cluster, False)
    holders = strand(cluster, store, 1)
    for host in holders:
        host.stop()
    publish(store, "m", 2)
    apply = reshard.Staged.apply

    def apply_without_the_stores(staged, timeout):
        monkeypatch.setattr(reshard.Staged, "apply", apply)
        for host in holders:
            host.stop()
        store.pin("m", 2, "prod", move=True, timeout=PATIENCE)
        return apply(staged, timeout)

    for _ in range(2):
        cluster.up(holders)
        store.pin("m", 1, "prod", move=True, timeout=PATIENCE)
        assert reader.fetch("prod", timeout=PATIENCE) == 1
        weights[:] = 0
        monkeypatch.setattr(reshard.Staged, "apply", apply_without_the_stores)
        assert reader.fetch("prod", timeout=PATIENCE) == 2 and set(weights) == {2}


def test_a_watch_outlasts_a_lost_version_which_any_other_read_reports(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store = cluster.connect()
    publish(store, "m", 1)
    for host in cluster.hosts[1:]:
        host.stop()
        for file in (host.folder / "extents").iterdir():
            if file.read_bytes()[8:15] == b"RSHDEXT":
                file.unlink()
        host.start()
    weights = np.zeros(SIZE, np.int32)
    watcher, other = (store.reader("m", [reshard.Shard("w", it)]) for it in (weights, weights.copy()))
    with watcher.stage(after=0, wait=False) as staged:
        for _ in range(2):
            with pytest.raises(reshard.NotFound, match="is lost"):
                other.fetch(timeout=PATIENCE)
        assert not staged.ready()
        publish(store, "m", 2)
        assert staged.apply(PATIENCE) == 2 and set(weights) == {2}


RANK = """
import sys, threading, time, torch, torch.distributed as dist, reshard
from reshard.torch import Part, Subscriber
rank, weights = int(sys.argv[1]), torch.zeros(1 << 17, dtype=torch.int32)
dist.init_process_group("gloo", f"file://{sys.argv[2]}", rank=rank, world_size=2)
target = {"w": Part(weights, (rank << 17,), (1 << 18,))}
store = reshard.connect(node=False)
subscriber = Subscriber(store, "m", target, group=dist.group.WORLD)
print(flush=True)
input()
def tell():
    # Equal values cross coded, in five eighths of their bytes.
    while store.traffic().received < weights.nbytes * 5 // 8:
        time.sleep(0.01)
    print("pulled", flush=True)
(teller := threading.Thread(target=tell, daemon=True)).start()
version = subscriber.fetch("prod", timeout=120)
teller.join()
print(version, weights.unique().tolist(), flush=True)
"""


def test_a_replica_follows_a_pin_back_from_a_version_that_only_one_rank_has(make_cluster, monkeypatch):
    cluster, store = start(make_cluster)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "eth0")
    # Version 1 has its copies on the last two stores, and version 2 on the first two.
    first, last = cluster.hosts[1:3], cluster.hosts[3:5]
    for host in first:
        host.stop()
    for host in last:
        host.start()
    publish(store, "m", 1, 1 << 18)
    for host in last:
        host.stop()
    for host in first:
        host.start()
    publish(store, "m", 2, 1 << 18, pin="prod")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    command = [sys.executable, "-c", RANK]
    ranks = [cluster.hosts[5].popen([*command, str(it), cluster.folder / "group"], **pipes) for it in (0, 1)]
    assert [rank.stdout.readline() for rank in ranks] == ["\n"] * 2

    print(file=ranks[0].stdin, flush=True)
    assert ranks[0].stdout.readline() == "pulled\n"
    for host in first:
        host.stop()
    for host in last:
        host.start()
    store.pin("m", 1, "prod", move=True)
    print(file=ranks[1].stdin, flush=True)
    assert [rank.stdout.read() for rank in ranks] == ["1 [1]\n", "pulled\n1 [1]\n"]


def test_a_reader_starts_although_the_version_that_it_assumes_cannot_be_read(make_cluster, caplog):
    cluster, store = start(make_cluster)
    for host in strand(cluster, store, 1, pin="base"):
        host.stop()
    publish(store, "m", 2)
    weights = np.ones(SIZE, np.int32)
    reader = store.reader("m", [reshard.Shard("w", weights)], assume="base", timeout=PATIENCE)
    assert reader.fetch() == 2 and set(weights) == {2}
    assert "that it assumed: no store gives all of version 1" in caplog.text


def test_a_watch_goes_back_at_once_when_its_lost_version_is_removed(make_cluster, caplog):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store = cluster.connect()

    def files():
        return {file for host in cluster.hosts[1:] for file in (host.folder / "extents").iterdir()}

    publish(store, "m", 1)
    sound = files()
    publish(store, "m", -1)
    for host in cluster.hosts[1:]:
        host.stop()
    for file in files() - sound:
        if file.read_bytes()[8:15] == b"RSHDEXT":
            file.unlink()
    for host in cluster.hosts[1:]:
        host.start()
    watcher = store.reader("m", [reshard.Shard("w", np.zeros(SIZE, np.int32))])
    with watcher.stage(after=0, wait=False) as staged:

        def is_at_dead_end():
            # Only a call that waits passes the log on.
            with contextlib.suppress(reshard.Timeout):
                staged.apply(0.5)
            return "waits for another version" in caplog.text

        until(is_at_dead_end, "the dead end")
        store.remove("m", 2)
        # It would try again by itself after 30 s.
        assert staged.apply(25) == 1
