"""What a voter has acknowledged is on its disk, and not only in the kernel's cache."""

import itertools
import mmap
import os
import re
import signal
from pathlib import Path

import pytest

import reshard

from .rig import PATIENCE, publish, shell, until

MAP_LOCKED = 0x2000

needs_loop = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="mounting an ext4 image needs root"
)


def fail_a_sync(cluster, data="ordered"):
    """Starts the cluster, and fills its first thin disk. Gives a client, and the pins confirmed."""
    voter, pool = cluster.hosts[0], cluster.folder / "pool"
    image = pool / "disk.img"
    # A thin disk: only its free blocks lack room in the pool, so the file system's journal goes on working.
    shell(f"mkdir {pool}; mount -t tmpfs -o size=80m none {pool}")
    shell(
        f"truncate -s 64M {image}; mkfs.ext4 -q -b 4096 -d {voter.folder} {image}; fallocate -l 64M {image}"
    )
    shell(f"mount -o loop,noinit_itable,data={data} {image} {voter.folder}; chmod 700 {voter.folder}")
    voter.pass_for_snapshot()
    client = cluster.up().connect()
    publish(client, "m", 1)
    shell(f"sync -f {voter.folder}; fstrim {voter.folder}; ! cat /dev/zero >{pool}/filler")

    confirmed, names = [], (f"p{number:0200}" for number in itertools.count())
    while "cannot write the Raft log" not in voter.log.read_text():
        assert len(confirmed) < 20_000, "the log never needed a new block"
        try:
            client.pin("m", 1, name := next(names), timeout=2)
            confirmed.append(name)
        except (reshard.Timeout, reshard.Unavailable):
            pass
    return client, confirmed


def lock_in_the_cache(voter) -> list[mmap.mmap]:
    """A machine that is short of memory would evict the stranded pages, which is a second fault."""
    maps = []
    for name in "log.redb", "log.tail":
        with (voter.folder / "catalog" / name).open("rb") as file:
            maps.append(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | MAP_LOCKED, mmap.PROT_READ))
    return maps


def restart(host):
    host.stop()
    starts = host.log.read_text().count("has started")
    host.start()
    until(lambda: host.node.poll() or host.log.read_text().count("has started") > starts, "the start")
    assert host.node.poll() is None


@needs_loop
def test_a_node_starts_while_its_voters_thin_disk_is_full(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    client, confirmed = fail_a_sync(cluster)
    voter = cluster.hosts[0]
    _locked = lock_in_the_cache(voter)
    restart(voter)

    (cluster.folder / "pool/filler").unlink()
    assert publish(client, "m", 2) == 2
    shown = cluster.cli("show", "m", 1, "--json", timeout=PATIENCE).stdout
    assert all(name in shown for name in confirmed)


@needs_loop
def test_a_voter_that_is_killed_as_it_writes_stranded_pages_again_returns(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    client, _ = fail_a_sync(cluster)
    voter = cluster.hosts[0]
    _locked = lock_in_the_cache(voter)
    voter.stop()
    enter, log, trace = voter.enter, voter.folder / "catalog/log.redb", cluster.folder / "trace"
    voter.enter = [*enter, "strace", "-f", "-P", log, "-o", trace, "--inject=pwrite64:error=EIO:signal=KILL"]
    voter.start()
    assert voter.node.wait(PATIENCE) == -signal.SIGKILL
    # The lock would hide that the voter itself had dropped the pages.
    assert "POSIX_FADV_DONTNEED" not in trace.read_text()
    (cluster.folder / "pool/filler").unlink()
    assert log.read_bytes()
    voter.enter = enter
    voter.start()
    assert publish(client, "m", 2) == 2


def test_a_node_starts_while_its_voters_log_gives_an_io_error(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    voter = cluster.hosts[0]
    publish(cluster.connect(), "m", 1)
    log, trace = voter.folder / "catalog/log.redb", cluster.folder / "trace"
    voter.enter += ["strace", "-f", "-P", log, "-o", trace, "--inject=fdatasync:error=EIO"]
    restart(voter)
    assert "Input/output error (os error 5); the node runs without its voter" in voter.log.read_text()


@needs_loop
def test_a_store_serves_while_its_voters_thin_disk_is_full(make_cluster):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"])
    client, _ = fail_a_sync(cluster)
    voter, other, _, partner = cluster.hosts
    restart(voter)
    assert not cluster.is_healthy()
    partner.stop()
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 1

    (cluster.folder / "pool/filler").unlink()
    cluster.up([partner])
    # The catalog now needs the voter that has returned.
    other.stop()
    assert publish(client, "m", 2) == 2


@needs_loop
def test_a_voter_whose_stranded_pages_were_evicted_returns_without_a_remount(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2)
    client, confirmed = fail_a_sync(cluster)
    voter, other = cluster.hosts[:2]
    voter.stop()
    with (voter.folder / "catalog/log.redb").open("rb") as log:
        os.posix_fadvise(log.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with pytest.raises(OSError, match="Input/output error"):
            log.read()
    (cluster.folder / "pool/filler").unlink()
    # Without this file nothing proves that the log can spare those pages, so it must come from the leader.
    (voter.folder / "catalog/log.origin").unlink()
    cluster.up([voter])
    # The catalog now needs the voter that has returned.
    other.stop()
    assert set(confirmed) <= set(client.info("m", 1, timeout=PATIENCE).pins)


@needs_loop
def test_the_only_voter_returns_though_its_stranded_pages_were_evicted(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    client, confirmed = fail_a_sync(cluster)
    voter = cluster.hosts[0]
    voter.stop()
    with (voter.folder / "catalog/log.redb").open("rb") as log:
        os.posix_fadvise(log.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with pytest.raises(OSError, match="Input/output error"):
            log.read()
    restart(voter)
    (cluster.folder / "pool/filler").unlink()
    assert set(confirmed) <= set(client.info("m", 1, timeout=PATIENCE).pins)


@needs_loop
def test_a_node_that_restarts_for_its_voter_has_nothing_only_in_memory(make_cluster):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"])
    voter, partner, disk = cluster.hosts[0], cluster.hosts[3], cluster.folder / "disk"
    # With a disk of its own, the store takes the version however it keeps it.
    shell(f"mkdir {disk}; mount -t tmpfs -o size=64m,mode=700 none {disk}")
    shell(f"rm -r {voter.folder}/extents; ln -s {disk} {voter.folder}/extents")
    client, _ = fail_a_sync(cluster)
    restart(voter)
    until(lambda: "whose log says why" in str(cluster.status().get("problems")), "status to name it")
    client.configure("n", durability="memory", timeout=PATIENCE)
    publish(client, "n", 7, size=4 << 20)
    partner.stop()

    starts = voter.log.read_text().count("has started")
    shell(f"! cat /dev/zero >{disk}/filler")
    (cluster.folder / "pool/filler").unlink()
    until(lambda: voter.log.read_text().count("has started") > starts, "the restart")
    assert (cluster.up([partner]).connect().get("n", "w", timeout=PATIENCE) == 7).all()


@needs_loop
@pytest.mark.parametrize(
    ("is_restarted", "data"), [(False, "ordered"), (True, "ordered"), (False, "journal")]
)
def test_a_voter_builds_on_nothing_that_a_failed_sync_left_in_the_cache(make_cluster, is_restarted, data):
    cluster = make_cluster(["catalog", "store", "store"])
    client, confirmed = fail_a_sync(cluster, data)
    voter, pool = cluster.hosts[0], cluster.folder / "pool"
    image, log = pool / "disk.img", voter.folder / "catalog/log.redb"
    # With data=journal the voter itself must drop the pages, to read past them.
    locked = lock_in_the_cache(voter) if data == "ordered" else []
    if is_restarted:
        voter.stop()
    (pool / "filler").unlink()
    if is_restarted:
        voter.start()
    assert publish(client, "m", 2) == 2

    voter.stop(signal.SIGTERM)
    cached = log.read_bytes()
    locked.clear()
    shell(f"umount {voter.folder}; mount -o loop {image} {voter.folder}")
    only_cached = sum(one != other for one, other in zip(cached, log.read_bytes(), strict=True))
    assert only_cached == 0
    assert cluster.up([voter]).connect().get("m", "w", 2, timeout=PATIENCE)[0] == 2
    shown = cluster.cli("show", "m", 1, "--json", timeout=PATIENCE).stdout
    assert all(name in shown for name in confirmed)


@pytest.mark.parametrize("has_blocks", [False, True])
def test_a_node_restarts_for_a_damaged_log_only_once_it_can_set_that_aside(make_cluster, has_blocks):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"], founders=[1, 2])
    voter = cluster.hosts[0]
    disk, trace = voter.folder / "catalog", cluster.folder / "trace"
    shell(f"mkdir -p -m 700 {voter.folder} {disk}; mount -t tmpfs -o size=64m,nr_inodes=200 none {disk}")
    publish(cluster.up().connect(), "m", 1)
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    voter.stop(signal.SIGTERM)
    with (disk / "log.redb").open("r+b") as log:
        log.write(bytes(4096))
    (disk / "filler").mkdir()
    if not has_blocks:
        shell(f"! cat /dev/zero >{disk}/filler/all")
    shell(f"! touch $(seq -f {disk}/filler/%g 200)")
    voter.enter += ["strace", "-f", "--seccomp-bpf", "-o", trace, "-e", "trace=statfs"]
    voter.start()

    def has_restarted():
        return "so the node starts again" in voter.log.read_text()

    until(lambda: has_restarted() or (trace.exists() and trace.read_text().count("statfs(") > 1), "two looks")
    assert "runs without its voter" in voter.log.read_text() and not has_restarted()
    shell(f"rm -r {disk}/filler")
    until(cluster.is_healthy, "the voter to return")


def test_the_file_that_counts_commits_is_synced_before_its_birth_is_noted(make_cluster):
    # On a file system without a journal, no other sync writes its inode.
    cluster = make_cluster(["catalog"])
    (voter,), trace = cluster.hosts, cluster.folder / "trace"
    voter.enter += ["strace", "-fy", "--seccomp-bpf", "-e", "trace=fsync", "-o", trace]
    voter.start()

    def syncs_before_the_note():
        return trace.exists() and re.search(r"(?s).*/catalog/count>.*?/log\.origin\.new>", trace.read_text())

    assert re.search(r"/catalog/count/\d+>", until(syncs_before_the_note, "the count to begin")[0])


def test_two_followers_whose_logs_cannot_be_read_for_a_while_keep_them(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    publish(cluster.connect(), "m", 1)
    leader = cluster.leader()
    followers = [it for it in cluster.hosts if it is not leader]
    for voter in followers:
        voter.stop()
    for voter in followers:
        log, trace = voter.folder / "catalog/log.redb", voter.folder.with_suffix(".trace")
        voter.enter += ["strace", "-D", "-f", "-P", log, "-o", trace, "--inject=read,pread64:error=EIO"]
        voter.start()
    until(lambda: all("without its voter" in it.log.read_text() for it in followers), "both to fail")
    until(lambda: not cluster.status(), "the catalog to stop")
    for voter in followers:
        status = Path(f"/proc/{voter.node.pid}/status").read_text()
        tracer = int(re.search(r"TracerPid:\s+(\d+)", status)[1])
        assert tracer
        os.kill(tracer, signal.SIGKILL)
    assert not any("set aside" in it.log.read_text() for it in followers)
    assert publish(cluster.connect(), "m", 2) == 2
