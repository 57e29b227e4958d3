"""Bugs that are still open, each shown by bytes or by an outcome."""

import signal
from pathlib import Path

import ml_dtypes
import numpy as np
from conftest import extent_sizes
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, until, within
from .test_revocations import issue, revoke

BLOCK = 4096


def weights(size: int) -> np.ndarray:
    return (np.random.default_rng(0).standard_normal(size // 2, np.float32) * 0.02).astype(ml_dtypes.bfloat16)


@known_bug("parity-misses-a-run-of-a-32nd-of-the-file", reshard.NotFound, "is lost")
def test_parity_mends_a_run_of_a_32nd_of_the_file(make_cluster):
    cluster, random = make_cluster(["catalog", "store", "store"]).up(), np.random.default_rng(0)
    # Its extents have 4 MiB: 1,024 blocks in a file of 1,060.
    array = random.integers(0, 1 << 16, (64, 1 << 20), np.uint16)
    with cluster.connect().writer("m", [reshard.Shard("w", array)], timeout=PATIENCE) as writer:
        writer.publish().wait(PATIENCE)
    for host in cluster.of("store"):
        host.stop(signal.SIGTERM)
    for host in cluster.of("store"):
        for path, size in extent_sizes(host.folder).items():
            with path.open("r+b") as file:
                file.seek(10 * BLOCK)
                file.write(random.bytes(size // BLOCK // 32 * BLOCK))
        host.start()
    assert np.array_equal(cluster.connect().get("m", "w", timeout=PATIENCE), array)


@known_bug("trainers-one-broken-link-stops-commits-on-two-stores", reshard.Timeout, "waiting for a commit")
def test_a_trainer_that_reaches_one_of_two_stores_commits(make_cluster):
    cluster, array = make_cluster(["catalog", "store", "store"]).up(), np.zeros(1024, np.int32)
    writer = cluster.connect().writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    writer.publish().wait(PATIENCE)
    rule = (
        "table ip cut { chain arriving { type filter hook input priority 0; ip saddr 10.99.0.250 drop; }; }\n"
    )
    cluster.hosts[1].run("nft -f -", rule)
    array[0] = 1
    # No wait is long enough, so a short one shows it.
    assert writer.publish().wait(8, saved=False) == 2


@known_bug("load-makes-the-node-fill-a-whole-buffer", AssertionError, "the node has filled a buffer")
def test_a_load_takes_no_buffer_on_its_node(make_cluster):
    cluster, array = make_cluster(["voter", "voter", "stager"]), weights(128 << 20)
    host = cluster.hosts[2]
    host.flags = ["--stage-memory", "512MiB"]
    writer = cluster.up().connect().writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    writer.publish().wait(PATIENCE)

    def shared_bytes():
        status = Path(f"/proc/{host.node.pid}/status").read_text()
        return int(status.partition("RssShmem:")[2].split()[0]) << 10

    store = reshard.connect(cluster.url, socket=host.socket, timeout=PATIENCE)
    reader = store.reader("m", [reshard.Shard("w", np.zeros_like(array))])
    assert reader.load(timeout=PATIENCE) == 1
    # The node fills it in the background.
    assert not within(PATIENCE, lambda: shared_bytes() >= array.nbytes), "the node has filled a buffer"


@known_bug("load-sends-whole-bytes-uncoded", AssertionError, "they crossed uncoded")
def test_a_load_gets_whole_bytes_coded(make_cluster):
    cluster, array = make_cluster(["voter", "voter"]).up(), weights(32 << 20)
    store, out = cluster.connect(), np.zeros_like(array)
    store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE).publish().wait(PATIENCE)

    def received():
        return int(Path("/proc/self/net/dev").read_text().partition("br0:")[2].split()[0])

    before = received()
    assert store.reader("m", [reshard.Shard("w", out)]).load(timeout=PATIENCE) == 1
    assert out.tobytes() == array.tobytes()
    assert received() - before < 0.9 * array.nbytes, "they crossed uncoded"


@known_bug("revoke-passes-over-a-node-whose-own-credential-is-revoked", AssertionError, "still opens")
def test_a_revoked_token_opens_nothing_on_a_store_whose_own_credential_is_revoked(make_cluster):
    cluster = make_cluster(["voter", "store", "store"])
    host = cluster.up(cluster.hosts[:2]).hosts[2]
    host.url_file, monitor = issue(cluster, "node", "own"), issue(cluster, "reader", "monitor")
    host.flags = ["--http", "127.0.0.1:7480"]
    cluster.up([host])
    token = cluster.offline("credential", "token", "--url-file", monitor).stdout.strip()
    worker = Remote(host)
    worker(f"from http.client import HTTPConnection\nheaders = {{'Authorization': 'Bearer {token}'}}\n0")

    def opens():
        ask = "it = HTTPConnection('127.0.0.1', 7480)\nit.request('GET', '/metrics', headers=headers)"
        return worker(f"{ask}\nit.getresponse().status") == "200"

    until(opens, "the metrics")
    revoke(cluster, host.url_file)
    revoke(cluster, monitor)
    assert not opens(), "the token still opens its metrics"


@known_bug("disputed-host-is-a-second-rack-behind-a-full-trail", AssertionError, "acknowledged in one rack")
def test_a_host_whose_stores_name_two_racks_is_no_second_rack_behind_a_full_trail(make_cluster):
    cluster = make_cluster(["catalog"] + ["store"] * 4)
    first, _, away, second = stores = cluster.of("store")
    for host, rack in zip(stores, "abcb", strict=True):
        host.flags = ["--rack", rack]
    store, array = cluster.up(cluster.hosts[:4]).connect(), np.zeros(1 << 16, np.int32)
    store.configure("m", retain=100, timeout=PATIENCE)
    second.name = first.name
    second.start()
    until(lambda: "different racks" in cluster.cli("status").stdout, "the dispute")
    away.stop()
    writer = store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    for _ in range(40):
        array[::97] += 1
        writer.publish().wait(PATIENCE, saved=False)
    saved = [it for it in store.versions("m") if store.info("m", it).saved]
    assert not saved, f"acknowledged in one rack: {saved}"
