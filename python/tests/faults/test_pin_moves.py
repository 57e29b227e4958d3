"""Pins whose read-back takes long, or can't reach a store."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import reshard

from .rig import PATIENCE, publish, until


class Rollback:
    """Two of the stores run. Only retention keeps version 1, and version 2 has the pin "prod"."""

    def __init__(self, make_cluster, stores: int = 2) -> None:
        self.cluster = make_cluster(["catalog"] + ["store"] * stores, slow_disks=True)
        self.stores = self.cluster.of("store")
        self.store = self.cluster.up(self.cluster.hosts[:3]).connect()
        self.store.configure("m", retain=2, timeout=PATIENCE)
        publish(self.store, "m", 1, 1 << 19)
        publish(self.store, "m", 2, pin="prod")

    def slow_reads(self, milliseconds: int) -> None:
        for host in self.stores:
            host.slow_file.with_suffix(".slow.reads").write_text(str(milliseconds))

    def is_first_kept(self) -> bool:
        with pytest.raises(reshard.Conflict) as refusal:
            self.store.remove_model("m", timeout=PATIENCE)
        return "version 1 " in str(refusal.value)

    def pinned(self, pin: str) -> int | None:
        with contextlib.suppress(reshard.NotFound):
            return self.store.info("m", pin, timeout=PATIENCE).version


@pytest.mark.parametrize("pin", ["prod", "new"])
def test_a_move_that_times_out_keeps_its_version_and_is_made_later(make_cluster, pin):
    job = Rollback(make_cluster)
    job.slow_reads(1_000_000)

    def is_logged():
        with pytest.raises(reshard.Timeout):
            job.store.pin("m", 1, pin, move=True, timeout=1)
        return job.is_first_kept()

    until(is_logged, "the move to be logged")
    job.store.configure("m", retain=1, timeout=PATIENCE)
    assert (job.store.versions("m"), job.pinned("prod")) == ([1, 2], 2)
    for host in job.cluster.hosts:
        host.stop()
    job.slow_reads(0)
    job.cluster.up()
    until(lambda: job.pinned(pin) == 1, "the next leader to make the move")
    assert (job.store.get("m", "w", pin, timeout=PATIENCE) == 1).all()


@pytest.mark.parametrize("later", ["publish", "unpin"])
def test_a_slow_move_doesnt_undo_a_later_call(make_cluster, later):
    job = Rollback(make_cluster)
    job.slow_reads(2000)
    with ThreadPoolExecutor() as pool:
        moving = pool.submit(job.store.pin, "m", 1, "prod", move=True, timeout=PATIENCE)
        until(lambda: job.is_first_kept() or job.cluster.status().get("holds"), "the move to begin")
        if later == "publish":
            publish(job.store, "m", 3, pin="prod", move_pin=True)
        else:
            job.store.unpin("m", "prod", timeout=PATIENCE)
        job.slow_reads(0)
        moving.result()
    assert job.pinned("prod") == (3 if later == "publish" else None)
    job.store.configure("m", retain=1, timeout=PATIENCE)
    assert len(job.store.versions("m")) == 1


def test_with_a_store_down_a_pin_moves_and_its_call_waits_for_a_second_copy(make_cluster):
    job = Rollback(make_cluster, stores=3)
    job.stores[0].stop()
    with ThreadPoolExecutor() as pool:
        moving = pool.submit(job.store.pin, "m", 1, "prod", move=True, timeout=PATIENCE)
        until(lambda: job.pinned("prod") == 1, "the rollback")
        with pytest.raises(TimeoutError):
            moving.result(1)
        job.stores[2].start()
        moving.result()
    job.stores[1].stop()
    assert (job.store.get("m", "w", "prod", timeout=PATIENCE) == 1).all()


def test_a_pin_is_set_at_once_and_returns_once_its_copies_are_in_two_racks(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, rack in zip(cluster.of("store"), "aab", strict=True):
        host.flags = ["--rack", rack]
    store, away = cluster.up().connect(), cluster.hosts[3]
    publish(store, "m", 1)
    away.stop()

    def waits_for_the_rack():
        with pytest.raises(reshard.Timeout) as timeout:
            store.pin("m", 1, "prod", move=True, timeout=2)
        return "another rack" in str(timeout.value)

    until(waits_for_the_rack, "a second copy in the rack that is left")
    assert store.info("m", "prod", timeout=PATIENCE).version == 1
    away.start()
    store.pin("m", 1, "prod", timeout=PATIENCE)
    for host in cluster.hosts[1:3]:
        host.stop()
    assert (store.get("m", "w", "prod", timeout=PATIENCE) == 1).all()
