"""Bits that flip in the memory of a node or a reader, after the bytes there have passed their checks."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, until

#: Makes the weights, here and in a worker.
WEIGHTS = "np.random.default_rng({}).integers(0, 255, (2048, 2048), np.uint8)"


def flip(process, marker: np.ndarray) -> None:
    """Flip a bit in every copy of these bytes that one of the test's own processes has."""
    marker, flipped = marker.tobytes(), 0
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
            span, rights, *_ = line.split()
            start, end = (int(it, 16) for it in span.split("-"))
            # A mapping may have gone since.
            with contextlib.suppress(OSError):
                found, at = os.pread(memory.fileno(), end - start, start) if "rw" in rights else b"", -1
                while (at := found.find(marker, at + 1)) >= 0:
                    flipped += os.pwrite(memory.fileno(), bytes([marker[0] ^ 4]), start + at)
    assert flipped, "the process has no such bytes"


class Job:
    """Two stores, and two hosts of readers."""

    def __init__(self, make_cluster, durability="disk") -> None:
        self.cluster = make_cluster(["catalog", "store", "store", "stager", "stager", "bare"]).up()
        self.stores, self.hosts = self.cluster.of("store"), self.cluster.of("stager", "bare")
        self.store, self.weights = self.cluster.connect(), eval(WEIGHTS.format(1))
        self.store.configure("m", durability=durability)
        self.writer = self.store.writer("m", [reshard.Shard("w", self.weights)])
        self.publish()

    def publish(self) -> int:
        return self.writer.publish().wait(PATIENCE)

    def flip(self, process, row=700) -> None:
        flip(process, self.weights[row, 128:160])

    def reader(self, host=None, box=np.s_[0:, 0:], **options):
        store = reshard.connect(self.cluster.url, socket=host.socket) if host else self.store
        out = np.zeros_like(self.weights[box])
        return store.reader("m", [reshard.Shard("w", out, (box[0].start, box[1].start))], **options), out

    def worker(self, host, options="") -> Remote:
        worker = Remote(host)
        worker("out = np.zeros((2048, 2048), np.uint8)\n0")
        assert (
            worker(f"reader = reshard.connect().reader('m', [reshard.Shard('w', out)], {options})\n0") == "0"
        )
        return worker


def test_a_store_reads_again_what_has_flipped_in_its_cache(make_cluster):
    job = Job(make_cluster)
    job.stores[1].stop()
    for row, box in enumerate([np.s_[0:, 0:], np.s_[0:, 100:300]]):
        until(lambda: job.reader()[0].fetch(timeout=PATIENCE), "the extent to be cached")
        job.flip(job.stores[0].node, row)
        reader, out = job.reader(box=box)
        reader.fetch(timeout=PATIENCE)
        assert (out == job.weights[box]).all()


def test_deltas_on_a_base_that_has_flipped_in_both_caches_are_saved(make_cluster):
    job = Job(make_cluster)
    for host in job.stores:
        job.flip(host.node)
    job.weights[::7, 0] += 1
    assert job.publish() == 2
    reader, out = job.reader()
    assert reader.fetch(timeout=PATIENCE) == 2 and (out == job.weights).all()


def test_a_flipped_copy_that_has_no_file_is_repaired(make_cluster):
    job = Job(make_cluster, durability="memory")
    sick, other = job.stores
    job.flip(sick.node)
    other.node.send_signal(signal.SIGSTOP)
    reader, out = job.reader()
    with reader.stage(1, wait=False) as staged:
        until(lambda: "quarantine" in sick.log.read_text() or staged.ready(), "the store to be asked")
        other.node.send_signal(signal.SIGCONT)
        assert staged.apply(PATIENCE) == 1 and (out == job.weights).all()
    # This returns once both stores have the version again.
    job.store.revert("m", 1, timeout=PATIENCE)
    other.stop()
    reader, out = job.reader()
    assert reader.fetch(1, timeout=PATIENCE) == 1 and (out == job.weights).all()


@pytest.mark.parametrize("rows", [[700], [0, 2047]], ids=["one copy", "both copies"])
def test_a_revert_mends_flipped_copies_that_have_no_file(make_cluster, rows):
    job = Job(make_cluster, durability="memory")
    for host, row in zip(job.stores, rows, strict=False):
        job.flip(host.node, row)
    assert job.store.revert("m", 1, timeout=PATIENCE) == 2
    job.stores[1].stop()
    assert (job.store.get("m", "w", 2, timeout=PATIENCE) == job.weights).all()


def test_a_pin_mends_a_flipped_copy_and_is_set_while_a_store_is_down(make_cluster):
    job = Job(make_cluster, durability="memory")
    job.flip(job.stores[0].node)
    job.store.pin("m", 1, "best", timeout=PATIENCE)
    job.stores[1].stop()

    def is_set():
        with pytest.raises(reshard.Timeout) as timeout:
            job.store.pin("m", 1, "last", timeout=2)
        return "the pin was set" in str(timeout.value)

    until(is_set, "the pin to name the store that it waits for")
    for pin in "best", "last":
        assert (job.store.get("m", "w", pin, timeout=PATIENCE) == job.weights).all()


def test_a_flip_in_a_nodes_staging_buffer_reaches_no_reader(make_cluster):
    job = Job(make_cluster)
    host = job.hosts[0]

    def before_the_check(staged, out):
        job.flip(host.node)
        staged.apply(PATIENCE)

    def after_the_check(staged, out):
        checked = staged._check(PATIENCE)
        job.flip(host.node)
        checked.write(PATIENCE)

    def before_a_part(staged, out):
        staged.copy([reshard.Shard("w", out[:690], (0, 0))])
        job.flip(host.node)
        staged.copy([reshard.Shard("w", out[690:], (690, 0))])

    # After four dense versions a reader keeps no mirror, so the last parts come straight from the buffer.
    reader, out = job.reader(host)
    for seed, read in enumerate([after_the_check, before_the_check, before_a_part] * 2, 2):
        job.weights[:] = eval(WEIGHTS.format(seed))
        with reader.stage(job.publish(), timeout=PATIENCE) as staged:
            read(staged, out)
            assert (out == job.weights).all(), read.__name__
            neighbour, other = job.reader(host, mirror=True)
            with neighbour:
                assert neighbour.fetch(timeout=PATIENCE) == seed and (other == job.weights).all()


@pytest.mark.parametrize(("has_voted", "width"), [(False, 512), (True, 512), (True, 32)])
def test_a_flip_among_columns_costs_only_the_reader_whose_bytes_they_are(make_cluster, has_voted, width):
    # The stores cut narrow columns apart.
    job, boxes = Job(make_cluster), [np.s_[0:, at : at + width] for at in (128, 128 + width)]
    readers = [job.reader(job.hosts[0], box) for box in boxes]
    # From the fifth dense version on, the readers no longer sum their arrays.
    for seed in range(2, 8):
        job.weights[:] = eval(WEIGHTS.format(seed))
        version = job.publish()
        staged = [reader.stage(version, timeout=PATIENCE) for reader, _ in readers]
        checks = [it._check(PATIENCE) for it in staged if has_voted]
        job.flip(job.hosts[0].node)
        for at, (reader, out) in enumerate(readers):
            checks[at].write(PATIENCE) if has_voted else staged[at].apply(PATIENCE)
            assert (out == job.weights[boxes[at]]).all()
            assert (reader.last_read.received_bytes > out.nbytes) == (at == 0)
            staged[at].close()


def test_a_read_of_a_flipped_buffer_with_no_store_leaves_the_arrays_alone(make_cluster):
    job = Job(make_cluster)
    worker = job.worker(job.hosts[2])
    assert worker("staged = reader.stage()\n0") == "0"
    job.flip(worker.process)
    mend = job.cluster.cut(job.stores, job.hosts[2:])
    assert worker("staged.apply(timeout=1)").startswith("Timeout") and worker("out.any()") == "False"
    mend()
    assert worker(f"staged.apply({PATIENCE})\n(out == {WEIGHTS.format(1)}).all()") == "True"


def test_a_flip_in_a_mirror_is_not_handed_on_to_the_next_version(make_cluster):
    job = Job(make_cluster)
    worker = job.worker(job.hosts[0], "mirror=True")
    assert worker("reader.fetch()") == "1"
    job.flip(worker.process)
    job.weights[:, 0] = 0
    assert worker(f"reader.fetch({job.publish()})") == "2"
    assert worker(f"(out == {WEIGHTS.format(1)})[:, 1:].all() and not out[:, 0].any()") == "True"


def test_a_flip_in_a_mirror_that_moves_to_a_new_layout_costs_only_its_piece(make_cluster):
    job = Job(make_cluster)
    worker = job.worker(job.hosts[2], "mirror=True")
    assert worker("reader.fetch()") == "1"
    job.flip(worker.process)
    job.writer.close()
    job.weights[:, 0] = 0

    def publish(rank):
        shard = reshard.Shard("w", job.weights[256 * rank :][:256], (256 * rank, 0), shape=job.weights.shape)
        with job.store.writer("m", [shard], rank=rank, world_size=8, launch=launch) as writer:
            writer.publish(step=1).wait(PATIENCE)

    launch = job.store.launch()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(publish, range(8)))
    assert worker("reader.fetch(2)") == "2"
    assert worker(f"(out == {WEIGHTS.format(1)})[:, 1:].all() and not out[:, 0].any()") == "True"
    assert 1 / 8 <= float(worker("reader.last_read.received_bytes / out.nbytes")) < 1 / 2


@pytest.mark.parametrize("version", [1, 2], ids=["whole", "sparse"])
def test_a_flip_in_a_mirror_between_two_parts_reaches_neither(make_cluster, version):
    job = Job(make_cluster)
    job.weights[:, 0] = 0
    job.publish()
    worker = job.worker(job.hosts[0])
    for number in range(1, version + 1):
        first = "staged.copy([reshard.Shard('w', out[:600], (0, 0))])"
        assert worker(f"staged = reader.stage({number})\n{first}\n0") == "0"
    job.flip(worker.process)
    assert worker("staged.copy([reshard.Shard('w', out[600:], (600, 0))])\n0") == "0"
    assert worker(f"(out == {WEIGHTS.format(1)})[:, 1:].all()") == "True"
    assert worker("out[:, 0].any()") == str(version == 1)


def test_a_flip_in_a_mirror_during_a_vote_reaches_no_array(make_cluster):
    job = Job(make_cluster)
    worker = job.worker(job.hosts[0], "mirror=True")
    assert worker("reader.fetch()") == "1"
    job.weights[:, 0] = 0
    assert worker(f"staged = reader.stage({job.publish()})\nchecked = staged._check({PATIENCE})\n0") == "0"
    job.flip(worker.process)
    assert worker(f"checked.write({PATIENCE})\n0") == "0"
    assert worker(f"(out == {WEIGHTS.format(1)})[:, 1:].all() and not out[:, 0].any()") == "True"


@pytest.mark.parametrize("where", ["node", "reader", "voting reader"])
def test_a_flip_in_a_piece_that_waits_among_patches_reaches_no_array(make_cluster, where):
    job = Job(make_cluster)
    host, weights = job.hosts[0], np.zeros(100 << 20, np.uint8)
    writer = job.store.writer("large", [reshard.Shard("w", weights)])
    writer.publish().wait(PATIENCE)
    first, second = workers = [Remote(host), Remote(host)]
    for worker in workers:
        worker(f"out = np.zeros({weights.size}, np.uint8)\n0")
        worker("reader = reshard.connect().reader('large', [reshard.Shard('w', out)])\nreader.fetch()")
    # One of four extents changes too much for a delta.
    change = "np.random.default_rng(0).integers(0, 255, 24 << 20, np.uint8)"
    weights[: 24 << 20] = eval(change)
    writer.publish().wait(PATIENCE)
    assert first("staged = reader.stage(2)\n0") == "0"
    write = "staged.apply()"
    if where == "voting reader":
        assert first(f"checked = staged._check({PATIENCE})\n0") == "0"
        write = f"checked.write({PATIENCE})\nreader.version"
    flip(host.node if where == "node" else first.process, weights[1000:1032])
    assert (first(write), second("reader.fetch(2)")) == ("2", "2")
    assert [worker(f"(out[: 24 << 20] == {change}).all()") for worker in workers] == ["True"] * 2
