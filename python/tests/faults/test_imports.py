import numpy as np
from known import known_bug
from safetensors.numpy import save_file

import reshard

from .rig import PATIENCE


@known_bug("import-fences-and-then-fails")
def test_an_import_that_the_stores_have_no_memory_for_fences_nobody(make_cluster):
    cluster = make_cluster(["voter"] * 3, ["--store-memory", "4MB", "--disk", "4MB"]).up()
    store, path = cluster.connect(), cluster.folder / "large.safetensors"
    assert cluster.cli("configure", "m", "--durability", "memory").returncode == 0
    save_file({"w": np.zeros(12 << 20, np.uint8)}, path)
    trainer = store.writer("m", [reshard.Shard("w", np.zeros(4, np.uint8))], timeout=PATIENCE)
    assert cluster.cli("import", "m", path).returncode != 0
    assert trainer.publish().wait(timeout=PATIENCE) == 1
