from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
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
    cluster = make_cluster(["voter"] * 2, ["--disk", "30MiB", "--store-memory", "8MiB"]).up()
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


@pytest.mark.parametrize("mebibytes", [20, 31, 40])
def test_an_import_that_lacks_room_names_the_open_publish_and_fences_nobody(make_cluster, mebibytes):
    """The first size would fit without that publish, and the second only just wouldn't."""
    cluster, weights, ranks = stuck_in_mid_publish(make_cluster)
    path = cluster.folder / "large.safetensors"
    save_file({"w": np.resize(weights, mebibytes << 20)}, path)
    ran = cluster.cli("import", "m", path, timeout=PATIENCE)
    assert ran.returncode != 0
    assert all(it in ran.stderr for it in ('run "stuck"', "waiting for rank 1", "`reshard fence m`")), ran
    assert ranks[1].publish(step=1).wait(timeout=PATIENCE) == 1


def test_an_import_that_the_stores_refuse_names_the_open_publish(make_cluster):
    cluster, weights, ranks = stuck_in_mid_publish(make_cluster)
    path = cluster.folder / "large.safetensors"
    save_file({"w": weights}, path)
    # The room of a model that is kept in memory isn't checked beforehand.
    assert cluster.cli("configure", "m", "--durability", "memory").returncode == 0
    ran = cluster.cli("import", "m", path, timeout=PATIENCE)
    assert "two copies" in ran.stderr and 'run "stuck"' in ran.stderr, ran
    assert ran.stderr.count("reshard fence m") == 1
    assert ranks[1].publish(step=1).wait(timeout=PATIENCE) == 1


def test_an_import_gets_the_room_of_a_publish_that_is_fenced(make_cluster):
    cluster, weights, ranks = stuck_in_mid_publish(make_cluster)
    store, path = cluster.connect(), cluster.folder / "next.safetensors"
    save_file({"w": weights}, path)
    assert "nothing" in cluster.cli("fence", "nothing").stderr
    assert cluster.cli("fence", "m").returncode == 0
    with pytest.raises(reshard.Conflict, match="`reshard fence` has fenced"):
        ranks[1].publish(step=1).wait(timeout=PATIENCE)
    until(lambda: store.latest("m") or cluster.cli("import", "m", path).returncode == 0, "the import")
    assert np.array_equal(store.get("m", "w", timeout=PATIENCE), weights)
