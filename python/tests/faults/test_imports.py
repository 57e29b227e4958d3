from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from known import known_bug
from safetensors.numpy import save_file

import reshard

from .rig import PATIENCE, until


def test_an_import_that_the_stores_have_no_memory_for_fences_nobody(make_cluster):
    cluster = make_cluster(["voter"] * 3, ["--store-memory", "4MB", "--disk", "4MB"]).up()
    store, path = cluster.connect(), cluster.folder / "large.safetensors"
    assert cluster.cli("configure", "m", "--durability", "memory").returncode == 0
    save_file({"w": np.zeros(12 << 20, np.uint8)}, path)
    trainer = store.writer("m", [reshard.Shard("w", np.zeros(4, np.uint8))], timeout=PATIENCE)
    assert cluster.cli("import", "m", path).returncode != 0
    assert trainer.publish().wait(timeout=PATIENCE) == 1
    until(cluster.is_healthy, "a healthy cluster")


def test_an_import_fences_the_trainer_when_it_commits(make_cluster):
    cluster = make_cluster(["voter"] * 2).up()
    store, path = cluster.connect(), cluster.folder / "next.safetensors"
    save_file({"w": np.ones(4, np.uint8)}, path)
    trainer = store.writer("m", [reshard.Shard("w", np.zeros(4, np.uint8))], timeout=PATIENCE)
    assert cluster.cli("import", "m", path, timeout=PATIENCE).returncode == 0
    with pytest.raises(reshard.Conflict, match="fenced"):
        trainer.publish().wait(timeout=PATIENCE)
    assert store.get("m", "w", timeout=PATIENCE).tolist() == [1] * 4


def stuck_in_mid_publish(make_cluster):
    """A cluster with room for one version, its weights, and two ranks, of which one has published them."""
    cluster = make_cluster(["voter"] * 2, ["--disk", "30MiB"]).up()
    store = cluster.connect()
    launch = store.launch()
    weights = np.random.default_rng(0).integers(0, 256, 20 << 20, dtype=np.uint8)

    def open_rank(rank):
        shards = [] if rank else [reshard.Shard("w", weights, (0,), weights.shape)]
        return store.writer(
            "m", shards, rank=rank, world_size=2, launch=launch, run="stuck", timeout=PATIENCE
        )

    with ThreadPoolExecutor(2) as pool:
        ranks = list(pool.map(open_rank, range(2)))
    ranks[0].publish(step=1)

    def is_taken():
        status = cluster.status()
        is_open = [it["phase"] for it in status.get("groups", ())] == ["publishing"]
        return is_open and all((it["room_bytes"] or weights.size) < weights.size for it in status["nodes"])

    until(is_taken, "the open publish to take its room")
    return cluster, weights, ranks


def test_an_import_that_does_not_fit_even_without_the_open_publish_fences_nobody(make_cluster):
    cluster, weights, ranks = stuck_in_mid_publish(make_cluster)
    path = cluster.folder / "large.safetensors"
    save_file({"w": np.tile(weights, 2)}, path)
    assert cluster.cli("import", "m", path, timeout=PATIENCE).returncode != 0
    assert ranks[1].publish(step=1).wait(timeout=PATIENCE) == 1


@known_bug("import-fences-and-then-fails", certain=True)
def test_an_import_that_only_just_does_not_fit_without_the_open_publish_fences_nobody(make_cluster):
    cluster, weights, ranks = stuck_in_mid_publish(make_cluster)
    path = cluster.folder / "large.safetensors"
    save_file({"w": np.resize(weights, 31 << 20)}, path)
    assert cluster.cli("import", "m", path, timeout=PATIENCE).returncode != 0
    assert ranks[1].publish(step=1).wait(timeout=PATIENCE) == 1


def test_an_import_may_take_the_room_of_the_open_publish_that_it_ends(make_cluster):
    cluster, weights, _ranks = stuck_in_mid_publish(make_cluster)
    store, path = cluster.connect(), cluster.folder / "next.safetensors"
    save_file({"w": weights}, path)
    ran = cluster.cli("import", "m", path, timeout=PATIENCE)
    assert "make room first" not in ran.stderr, ran
    until(lambda: store.latest("m") or cluster.cli("import", "m", path).returncode == 0, "the import")
    assert np.array_equal(store.get("m", "w", timeout=PATIENCE), weights)
