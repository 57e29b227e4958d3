"""A reader's arrays are the base of the next version. Whatever has happened to them, it gets exact bytes."""

import asyncio
import signal
import threading

import numpy as np
import pytest
from conftest import extent_sizes

import reshard
from reshard import Shard

SHAPE = (4096, 2048)
#: The reader takes the right half of the columns, in two bytes each.
VIEW_BYTES = SHAPE[0] * SHAPE[1]
COLUMNS = np.s_[:, SHAPE[1] // 2 :]


class Trainer:
    """Each step changes one element in a hundred."""

    def __init__(self, store, model):
        self._random = np.random.default_rng(0)
        # Every one of these bit patterns is a finite float16.
        self._bits = self._random.integers(1 << 14, size=SHAPE, dtype=np.uint16)
        self._writer = store.writer(model, [Shard("w", self._bits.view(np.float16))])
        self.versions = {}
        self.step()

    def step(self):
        self._bits.reshape(-1)[self._random.integers(self._bits.size, size=self._bits.size // 100)] ^= 1
        version = self._writer.publish().wait()
        self.versions[version] = self._bits.view(np.float16)[COLUMNS].copy()
        return version


class Worker:
    def __init__(self, url, model, trainer, dtype=np.float16, order="C", **options):
        self.store, self._trainer, self._received = reshard.connect(url, **options), trainer, 0
        self.array = np.zeros_like(trainer.versions[1], dtype, order)
        self.reader = self.store.reader(model, self.shards(self.array))
        self.fetch(1)

    @staticmethod
    def shards(array):
        return [Shard("w", array, (0, SHAPE[1] // 2), SHAPE, cast=array.dtype != np.float16)]

    def fetch(self, version):
        assert self.reader.fetch(version) == version
        return self.check(version)

    def check(self, version):
        """Return the share of its view that the worker itself has received since the last check."""
        assert self.reader.version == version
        assert np.array_equal(self.array, self._trainer.versions[version])
        before, self._received = self._received, self.store.traffic().received
        return (self._received - before) / VIEW_BYTES


@pytest.fixture
def trainer(store, model):
    return Trainer(store, model)


@pytest.mark.parametrize("node", [True, False])
@pytest.mark.parametrize("form", [{}, {"order": "F"}, {"dtype": np.float32}], ids=str)
def test_steps_skips_rebinding_and_overwrites(cluster, model, trainer, node, form):
    worker = Worker(cluster.url, model, trainer, node=node, **form)
    assert worker.fetch(trainer.step()) < 0.03
    trainer.step()
    assert worker.fetch(trainer.step()) < 0.06

    old, worker.array = worker.array, np.array(worker.array, order="F")
    worker.reader.rebind(worker.shards(worker.array))
    assert worker.fetch(trainer.step()) < 0.03
    assert np.array_equal(old, trainer.versions[4])

    worker.array[1234, 56] += 1
    assert worker.fetch(trainer.step()) < 0.2
    assert worker.fetch(5) < 1.1
    assert worker.fetch(6) < 0.03
    for most in (1.1, 1.1, 0.03, 0.03):
        worker.array[:] = 0
        assert worker.fetch(trainer.step()) < most


@pytest.mark.parametrize("node", [True, False])
def test_staged_versions_are_copied_and_applied_in_any_order(cluster, model, trainer, node):
    worker = Worker(cluster.url, model, trainer, node=node)
    second, third = (worker.reader.stage(trainer.step()) for _ in range(2))
    assert worker.check(1) < 0.1
    for staged, most in ((second, 0.03), (third, 0.03), (second, 1.1)):
        assert worker.check(staged.apply()) < most
    other = np.zeros_like(worker.array)
    for most in (1.1, 0.06, 0.03):
        with worker.reader.stage(trainer.step()) as staged:
            staged.copy(worker.shards(other))
            assert np.array_equal(other, trainer.versions[staged.version])
            assert worker.check(staged.apply()) < most


def test_a_reader_without_deltas_takes_every_version_whole(cluster, model, trainer):
    worker = Worker(cluster.url, model, trainer, node=False, delta=False)
    assert worker.fetch(trainer.step()) >= 1


def test_a_short_timeout_of_stage_does_not_cut_apply_short(cluster, model, trainer):
    worker = Worker(cluster.url, model, trainer, node=False)
    trainer.step()
    staged, timeout = None, 0.005
    while staged is None:
        try:
            staged = worker.reader.stage(after=1, timeout=timeout)
        except reshard.Timeout:
            timeout *= 1.5
    worker.array[:] = 0
    assert worker.check(staged.apply()) >= 1


def times_out(staged):
    with pytest.raises(reshard.Timeout, match="the arrays lack"):
        staged.apply(timeout=0.2)


def gets_ctrl_c(staged):
    ctrl_c = threading.Timer(0.2, signal.pthread_kill, (threading.get_ident(), signal.SIGINT))
    with pytest.raises(KeyboardInterrupt):
        ctrl_c.start()
        staged.apply()


def is_cancelled(staged):
    async def main():
        async with asyncio.timeout(0.2):
            await reshard.to_thread(staged.apply)

    with pytest.raises(TimeoutError):
        asyncio.run(main())


def test_an_apply_that_is_ended_while_it_pulls_leaves_the_arrays(own_cluster, model):
    store = reshard.connect(own_cluster.url)
    trainer = Trainer(store, model)
    workers = [Worker(own_cluster.url, model, trainer, node=node) for node in (True, False)]
    for spoilt in (np.s_[7, 7], np.s_[:]):
        version = trainer.step()
        all_staged = [worker.reader.stage(version) for worker in workers]
        with own_cluster.paused():
            for worker, staged in zip(workers, all_staged, strict=True):
                worker.array[spoilt] += 1
                before = worker.array.copy()
                for end in (times_out, gets_ctrl_c, is_cancelled):
                    end(staged)
                    assert np.array_equal(worker.array, before)
                    assert worker.reader.version == version - 1
        for worker, staged in zip(workers, all_staged, strict=True):
            worker.check(staged.apply())

    staged = workers[0].reader.stage(trainer.step())
    with own_cluster.paused():
        workers[0].check(staged.apply(timeout=0))
    for opened in (store, *(worker.store for worker in workers)):
        opened.close()


@pytest.mark.parametrize("node", [True, False])
def test_the_last_read_tells_what_came_and_why(cluster, model, trainer, node):
    worker = Worker(cluster.url, model, trainer, node=node)
    first = worker.reader.last_read
    assert (first.version, first.received_bytes) == (1, VIEW_BYTES) and "no earlier version" in first.reason
    assert first.stage_s > 0 and first.pause_s > 0
    for spoilt, least, most in [(0, 0.005, 0.05), (1, 0.1, 0.5), (SHAPE[0], 1, 1.05)]:
        worker.array[:spoilt] = 7
        version = trainer.step()
        with worker.reader.stage() as staged:
            assert worker.reader.last_read.version == version - 1
            staged.apply()
        read, share = worker.reader.last_read, worker.check(version)
        assert read.version == version and least <= read.received_bytes / VIEW_BYTES <= most
        assert "overwritten" in read.reason if spoilt else read.reason is None
        assert node or share == pytest.approx(read.received_bytes / VIEW_BYTES, rel=0.01, abs=0.002)
    worker.fetch(1)
    back = worker.reader.last_read
    assert (back.version, back.reason) == (1, None) and back.received_bytes < VIEW_BYTES / 10


def test_a_reader_with_a_mirror_gets_only_deltas_however_long_it_sleeps(store, model, trainer):
    array = np.zeros_like(trainer.versions[1])
    reader = store.reader(model, Worker.shards(array), mirror=True)
    assert reader.last_read is None
    reader.stage().close()
    for staged_asleep in (0, 3, 0):
        array[:] = 0
        for _ in range(staged_asleep):
            reader.stage(trainer.step()).close()
        version = reader.fetch(trainer.step())
        assert np.array_equal(array, trainer.versions[version])
        assert reader.last_read.reason is None and reader.last_read.received_bytes < VIEW_BYTES / 20


@pytest.mark.parametrize("mirror", [True, False])
def test_copying_from_staged_versions_in_turn_pulls_each_once(cluster, model, trainer, mirror):
    with reshard.connect(cluster.url, node=False) as store:
        reader = store.reader(model, Worker.shards(np.zeros_like(trainer.versions[1])), mirror=mirror)
        reader.fetch()
        staged, before = [reader.stage(trainer.step()) for _ in range(2)], store.traffic().received
        for row in range(8):
            for version in staged:
                room = np.zeros((1, SHAPE[1] // 2), np.float16)
                version.copy([Shard("w", room, (row, SHAPE[1] // 2))])
                assert np.array_equal(room[0], trainer.versions[version.version][row])
        assert store.traffic().received - before < VIEW_BYTES * (0.1 if mirror else 1.1)


@pytest.mark.parametrize("step", [1, 1e-6], ids=["whole", "dense deltas"])
def test_f32_masters_are_led_to_store_as(store, model, caplog, step):
    random = np.random.default_rng(0)
    masters, narrow = np.full(1 << 18, 0.02, np.float32), np.zeros(1 << 18, np.float16)
    writer = store.writer(model, [Shard("w", masters)])
    reader = store.reader(model, [Shard("w", narrow, cast=True)])
    for warnings in (0, 1, 1):
        masters += step * random.normal(size=masters.size)
        reader.fetch(writer.publish().wait())
        assert sum("store_as" in record.message for record in caplog.records) == warnings
    with pytest.raises(reshard.InvalidArgument, match="store_as"):
        store.reader(model, [Shard("w", narrow)]).fetch()


def test_a_version_tells_how_much_changed_and_what_it_takes(two_stores, model):
    random, store = np.random.default_rng(0), reshard.connect(two_stores.url)
    weights, count = random.integers(1 << 16, size=8 << 20, dtype=np.uint16), np.zeros(1, np.int32)
    shards = [Shard("w", weights), Shard("count", count)]

    def disk_bytes():
        return sum(extent_sizes(two_stores.folder).values())

    def publish(writer):
        before, info = disk_bytes(), store.info(model, writer.publish().wait())
        return info.changed_fraction, info.stored_bytes, (disk_bytes() - before) / 2

    with store.writer(model, shards) as writer:
        changed, stored, _ = publish(writer)
        assert changed is None and weights.nbytes <= stored <= 1.1 * weights.nbytes
        for one_in in (1000, 50):
            weights[::one_in] += 1
            changed, stored, grown = publish(writer)
            assert changed == len(weights[::one_in]) / (weights.size + 1)
            assert stored == grown < weights.nbytes / 10
        weights[: weights.size // 2] = random.integers(1 << 16, size=weights.size // 2)
        assert publish(writer)[0] == pytest.approx(0.5, abs=0.01)
    with store.writer(model, shards) as relaunched:
        changed, stored, _ = publish(relaunched)
        assert changed == 0 and stored < weights.nbytes / 10


def test_a_trainer_whose_versions_stay_equal_is_warned_once(store, model, caplog):
    weights = np.zeros(1000, np.float32)
    writer = store.writer(model, [Shard("w", weights)])
    for step, warnings in [(1, 0), (0, 0), (1, 0), (0, 0), (0, 1), (0, 1), (1, 1), (0, 1), (0, 1)]:
        weights += step
        version = writer.publish().wait()
        assert version == 1 or store.info(model, version).changed_fraction == step
        assert sum("state_dict()" in record.message for record in caplog.records) == warnings


def test_a_call_that_continues_overtaken_work_keeps_its_timeout(store, model, trainer):
    """A call that has no time can't have pulled a version that was committed just before it."""
    with store.reader(model, Worker.shards(np.zeros_like(trainer.versions[1]))) as reader:
        for _ in range(20):
            trainer.step()
            with pytest.raises(reshard.Timeout):
                reader.stage(after=0, timeout=0).close()
