"""One store whose disk reads slowly, though not so slowly that it reports trouble."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import reshard

from .rig import PATIENCE


def train_beside_a_slow_disk(make_cluster, stores, size, steps):
    """Returns the writer, a function that publishes a sparse step, and one that opens another writer."""
    cluster = make_cluster(["catalog"] + ["store"] * stores, slow_disks=True).up()
    store, weights = cluster.connect(), np.random.default_rng(0).integers(0, 255, size, np.uint8)

    def launch():
        return store.writer("m", [reshard.Shard("w", weights)])

    def step(writer, **options):
        weights[::13] += 1
        return writer.publish(**options)

    writer = launch()
    for _ in range(steps):
        step(writer).wait(PATIENCE)
    sick = max(cluster.of("store"), key=lambda it: len(list(it.folder.glob("extents/*.extent"))))
    sick.slow_file.with_suffix(".slow.reads").write_text("1500")
    return writer, step, launch


def test_a_model_of_one_extent_is_saved_through_a_spare_store(make_cluster):
    writer, step, _ = train_beside_a_slow_disk(make_cluster, 4, 2 << 20, 24)
    assert step(writer).wait(20) == 25


def test_sparse_commits_go_on_past_the_length_of_the_trail(make_cluster):
    writer, step, _ = train_beside_a_slow_disk(make_cluster, 3, 16 << 20, 8)
    for version in range(9, 56):
        assert step(writer).wait(20, saved=False) == version
        time.sleep(1)  # A training step.


def test_a_relaunched_trainer_takes_its_base_from_the_healthy_holders(make_cluster):
    writer, step, launch = train_beside_a_slow_disk(make_cluster, 4, 32 << 20, 24)
    writer.close()
    publishing = ThreadPoolExecutor().submit(step, launch(), timeout=40)
    assert publishing.result(15).wait(PATIENCE, saved=False) == 25
