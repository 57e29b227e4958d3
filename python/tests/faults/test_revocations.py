"""A revoked credential gets and changes nothing more, wherever it is presented."""

import ctypes
import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, publish, until


def issue(cluster, role, name):
    path = cluster.folder / f"{name}.url"
    until(lambda: cluster.cli("credential", "issue", role, "--out", path).returncode == 0, "a credential")
    return path


def revoke(cluster, path, *, away=()):
    ran = cluster.cli("credential", "revoke", path, timeout=PATIENCE)
    assert ran.returncode == (5 if away else 0), ran
    assert [it for it in cluster.hosts if it.address in ran.stderr] == list(away), ran


def saved(host):
    return json.loads((host.folder / "node.json").read_text())["revoked"]


def test_a_store_that_has_become_a_stager_learns_of_revocations(make_cluster):
    cluster = make_cluster(["voter", "store", "store"]).up()
    node, admin = cluster.hosts[2], cluster.connect()
    assert cluster.cli("drain", node.name, timeout=PATIENCE).returncode == 0
    node.stop(signal.SIGTERM)
    publish(admin, "m", 1)
    node.role, node.url_file = "stager", cluster.folder / "stager.url"
    node.start()
    until(node.socket.exists, "its socket")
    array, url = np.zeros(1024, np.int32), cluster.folder / "reader.url"
    reader = reshard.connect(url.read_text(), socket=node.socket).reader("m", [reshard.Shard("w", array)])
    assert reader.fetch(timeout=PATIENCE) == 1

    # The catalog still lists it as a store, and refuses its heartbeats, so it can't confirm.
    revoke(cluster, url, away=[node])
    until(lambda: saved(node), "the node to hear")
    publish(admin, "m", 2)
    with pytest.raises(reshard.Denied):
        reader.fetch(timeout=PATIENCE)
    assert array[0] == 1


def test_the_leader_refuses_a_credential_as_soon_as_it_has_revoked_it(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    for name in "abcde":
        url = issue(cluster, "writer", name)
        client = cluster.connect(url.read_text())
        assert client.models(timeout=PATIENCE) == []
        revoke(cluster, url)
        with pytest.raises(reshard.Denied):
            client.models(timeout=PATIENCE)


def test_a_node_whose_disk_hangs_takes_in_every_revocation(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"], ["--http", "7480"], slow_disks=True).up()
    node = cluster.hosts[2]
    ask = Remote(node)
    ask("import http.client\n0")
    node.slow_file.write_text("2000000")
    for name in ("first", "second"):
        url = issue(cluster, "reader", name)
        token = cluster.cli("credential", "token", url=url.read_text()).stdout.strip()
        page = f"""page = http.client.HTTPConnection('127.0.0.1', 7480, timeout={PATIENCE})
page.request('GET', '/', headers={{'Authorization': 'Bearer {token}'}})
page.getresponse().status"""
        assert ask(page) == "200"
        revoke(cluster, url)
        until(lambda page=page: ask(page) == "401", f"the {name} token to be refused")


def test_clients_give_a_revoked_store_nothing_and_take_nothing_from_it(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    catalog, revoked, *others = cluster.hosts
    catalog.start()
    revoked.url_file = issue(cluster, "node", "own")
    cluster.up([revoked, others[0]])
    mark = b"weights from after the revocation"
    weights = np.zeros(len(mark) << 16, np.uint8)
    running = cluster.connect()
    writer = running.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    writer.publish().wait(PATIENCE)
    cluster.up(others[1:])

    revoke(cluster, revoked.url_file)
    # Any answer of the catalog tells a running client.
    running.latest("m", timeout=PATIENCE)
    weights[:] = np.frombuffer(mark * (1 << 16), np.uint8)
    writer.publish().wait(PATIENCE)
    assert not [it for it in (revoked.folder / "extents").iterdir() if mark in it.read_bytes()]

    for host in others:
        host.stop()
    with pytest.raises((reshard.Timeout, reshard.Unavailable)):
        cluster.connect().get("m", "w", 1, timeout=5)


def is_mapped(value):
    maps = Path("/proc/self/maps").read_text().splitlines()
    spans = [[int(it, 16) for it in line.split()[0].split("-")] for line in maps if "memfd:reshard" in line]
    return any(value in np.frombuffer(ctypes.string_at(start, end - start), np.int32) for start, end in spans)


def test_a_revoked_reader_finds_no_later_version_in_the_memory_that_it_has_mapped(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    node, weights, url = cluster.hosts[2], np.zeros(1 << 20, np.int32), cluster.folder / "reader.url"
    writer, other = cluster.connect().writer("m", [reshard.Shard("w", weights)]), Remote(node)
    other("r = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1 << 20, np.int32))])\n0")
    shards = [reshard.Shard("w", weights.copy())]
    reader = reshard.connect(url.read_text(), socket=node.socket).reader("m", shards)

    def sync(value):
        weights[:] = value
        assert str(writer.publish().wait(PATIENCE)) == other(f"r.fetch(timeout={PATIENCE})")

    for value in (1111111, 2222222):
        sync(value)
        reader.fetch(timeout=PATIENCE)
    assert is_mapped(2222222)
    revoke(cluster, url)
    until(lambda: saved(node), "the node to hear")
    for value in (3333333, 4444444, 5555555):
        sync(value)
        assert not is_mapped(value)


def test_a_store_that_heard_of_a_revocation_as_a_stager_brings_it_back_after_a_force(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["stager"]).up()
    (survivor, *lost), host = cluster.hosts[:-1], cluster.hosts[-1]
    url = issue(cluster, "reader", "team")
    survivor.stop(signal.SIGTERM)
    revoke(cluster, url)
    until(lambda: saved(host), "the stager to hear")
    host.stop(signal.SIGTERM)
    host.role, host.url_file = "store", survivor.url_file
    host.start()
    until(lambda: json.loads((host.folder / "node.json").read_text()).get("warrants"), "its warrant")
    for node in [*lost, host]:
        node.stop()

    cluster.force(survivor)
    survivor.start()
    host.start()
    until(lambda: cluster.status().get("revoked"), "the catalog to list it")
    with pytest.raises(reshard.Denied):
        cluster.connect(url.read_text()).latest("m", timeout=PATIENCE)


def test_a_forced_majority_takes_the_revocations_that_any_store_knows(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    survivor, *lost = cluster.of("catalog")
    url = issue(cluster, "writer", "team")
    assert publish(cluster.connect(url.read_text()), "m", 1) == 1
    survivor.stop(signal.SIGTERM)
    revoke(cluster, url)
    until(lambda: all(map(saved, cluster.of("store"))), "the stores to hear")
    for voter in lost:
        voter.stop()
    assert not saved(survivor)

    cluster.force(survivor)
    survivor.start()
    until(lambda: cluster.status().get("revoked"), "the catalog to list it")
    with pytest.raises(reshard.Denied):
        cluster.connect(url.read_text()).pin("m", 1, "kept", timeout=PATIENCE)


def test_a_store_that_led_a_revocation_brings_it_back_after_a_force_without_a_restart(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    first, second = issue(cluster, "reader", "first"), issue(cluster, "reader", "second")
    survivor = cluster.leader()
    revoke(cluster, first)
    until(lambda: all(map(saved, cluster.hosts)), "the followers to hear")
    survivor.stop(signal.SIGTERM)
    leader = cluster.leader()
    revoke(cluster, second, away=[survivor])
    until(lambda: len(saved(leader)) == 2, "the leader to save it")
    heal = cluster.cut([leader])
    next(it for it in cluster.hosts if it not in (survivor, leader)).stop()

    cluster.force(survivor)
    survivor.start()
    assert len(until(lambda: cluster.status().get("revoked"), "the forced catalog")) == 1
    heal()
    until(lambda: len(cluster.status().get("revoked", ())) == 2, "the catalog to list both")
    with pytest.raises(reshard.Denied):
        cluster.connect(second.read_text()).latest("m", timeout=PATIENCE)


def test_no_revocation_leaves_the_cluster_without_its_voters_or_its_key(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    admin, own = issue(cluster, "admin", "daily").read_text(), issue(cluster, "node", "own")

    def refusal(path):
        ran = cluster.cli("credential", "revoke", path, url=admin, timeout=PATIENCE)
        assert ran.returncode == 2, ran
        return ran.stderr

    assert "alone can issue" in refusal(cluster.folder / "admin.url")
    leader = cluster.leader()
    for voter in [it for it in cluster.hosts if it is not leader]:
        voter.stop(signal.SIGTERM)
        voter.url_file = own
        cluster.up([voter])
    # If the leader has changed meanwhile, the credential is its own.
    message = refusal(own)
    assert "no majority" in message or "own credential" in message
    assert publish(cluster.connect(), "m", 1) == 1


@pytest.mark.parametrize("at_once", [1, 2])
def test_a_voter_that_is_revoked_already_is_no_part_of_the_remaining_majority(make_cluster, at_once):
    cluster = make_cluster(["voter"] * 3, slow_disks=True).up()
    for voter in cluster.hosts:
        voter.url_file = issue(cluster, "node", voter.name)
        voter.stop(signal.SIGTERM)
        cluster.up([voter])
    leader = cluster.leader()

    def code_of_revoking(voter):
        return cluster.cli("credential", "revoke", voter.url_file, timeout=PATIENCE).returncode

    # With slow syncs, two that begin together overlap.
    for voter in cluster.hosts:
        voter.slow_file.write_text("300")
    with ThreadPoolExecutor(at_once) as pool:
        codes = list(pool.map(code_of_revoking, [it for it in cluster.hosts if it is not leader]))
    for voter in cluster.hosts:
        voter.slow_file.unlink()
    assert 2 in codes
    assert publish(cluster.connect(), "m", 1) == 1


@pytest.mark.parametrize("was_forced", [False, True])
def test_a_store_cannot_have_a_credential_revoked(make_cluster, was_forced):
    cluster = make_cluster(["voter", "store"]).up()
    voter, store = cluster.hosts
    if was_forced:
        voter.stop(signal.SIGTERM)
        cluster.force(voter)
        cluster.up([voter])
    store.stop(signal.SIGTERM)
    record = store.folder / "node.json"
    record.write_text(json.dumps(json.loads(record.read_text()) | {"revoked": [7]}))
    cluster.up([store])
    # It has given its list by the time that it has heard of another revocation.
    revoke(cluster, issue(cluster, "reader", "other"))
    until(lambda: len(saved(store)) == 2, "the store to hear")
    assert len(until(cluster.status, "a status")["revoked"]) == 1


def test_a_store_repeats_only_what_an_administrator_has_signed(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    voter, store, _ = cluster.hosts
    admin, writer = issue(cluster, "admin", "daily"), issue(cluster, "writer", "team")
    backup = cluster.folder / "backup"
    voter.stop(signal.SIGTERM)
    shutil.copytree(voter.folder, backup)
    cluster.up([voter])
    assert (
        cluster.cli("credential", "revoke", writer, url=admin.read_text(), timeout=PATIENCE).returncode == 0
    )
    revoke(cluster, admin)
    until(lambda: len(saved(store)) == 2, "the store to hear")
    revoked = until(cluster.status, "a status")["revoked"]
    for host in cluster.hosts:
        host.stop()

    record = json.loads((store.folder / "node.json").read_text())
    record["revoked"].append(7)
    record["warrants"][f"{7:016x}"] = record["warrants"][revoked[0]]
    (store.folder / "node.json").write_text(json.dumps(record))
    shutil.rmtree(voter.folder)
    backup.rename(voter.folder)
    voter.format("--restored")
    cluster.force(voter)
    cluster.up()
    until(lambda: f"lists credential {7:016x}" in voter.log.read_text(), "the leader to refuse it")
    assert (
        until(lambda: (it := cluster.status().get("revoked", [])) and len(it) > 1 and it, "both") == revoked
    )


def test_a_new_leader_does_not_revoke_the_credential_of_the_other_voters(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    odd, shared = cluster.hosts[0], cluster.folder / "node.url"
    odd.url_file = issue(cluster, "node", "own")
    odd.stop(signal.SIGTERM)
    cluster.up([odd])
    for _ in range(6):
        old = cluster.leader()
        old.stop()
        ran = cluster.cli("credential", "revoke", shared, timeout=PATIENCE)
        assert ran.returncode == 2, ran
        cluster.up([old])


@pytest.mark.parametrize("patience", [0.3, 1.9])
def test_a_revocation_whose_caller_has_hung_up_counts_for_the_next(make_cluster, patience):
    cluster = make_cluster(["voter"] * 3, slow_disks=True).up()
    for voter in cluster.hosts:
        voter.url_file = issue(cluster, "node", voter.name)
        voter.stop(signal.SIGTERM)
        cluster.up([voter])
    leader = cluster.leader()
    first, second = [it for it in cluster.hosts if it is not leader]
    for voter in cluster.hosts:
        voter.slow_file.write_text("1500")
    # The first hangs up during its first entry or its second.
    cluster.cli("credential", "revoke", first.url_file, timeout=patience)
    cluster.cli("credential", "revoke", second.url_file, timeout=PATIENCE)
    for voter in cluster.hosts:
        voter.slow_file.unlink()
    assert len(until(cluster.status, "a status")["revoked"]) <= 1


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


def test_revoke_fails_until_the_nodes_behind_a_cut_refuse_the_credential(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "stager", "bare"]).up()
    url, worker = issue(cluster, "reader", "team"), Remote(cluster.hosts[-1])
    publish(cluster.connect(), "m", 7)
    worker(f"held = reshard.connect({url.read_text()!r}).hold('m')\nheld.get('w')")
    cluster.cut(cluster.hosts[:1], cluster.hosts[-1:])
    heal = cluster.cut(cluster.hosts[:1], cluster.hosts[2:4])
    revoke(cluster, url, away=cluster.hosts[2:4])
    assert len(cluster.next_status()["revoked"]) == 1
    heal()
    until(lambda: all(it["alive"] for it in cluster.next_status()["nodes"]), "the nodes to be back")
    revoke(cluster, url)
    assert worker("int(held.get('w', timeout=5)[0])") != "7"


def test_revoke_succeeds_once_the_dead_nodes_that_it_names_are_removed(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store", "store", "stager"]).up()
    url, leader = issue(cluster, "reader", "team"), cluster.leader()
    dead = [next(it for it in cluster.hosts if it is not leader), cluster.hosts[-1]]
    for host in dead:
        host.stop()
    revoke(cluster, url, away=dead)
    for host in dead:
        assert cluster.cli("remove-node", host.address).returncode == 0
    revoke(cluster, url)
