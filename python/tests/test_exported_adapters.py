"""A whole model's export to the folder of an adapter's."""

import subprocess

import numpy as np
from conftest import COMMAND

from reshard import Shard


def test_a_merged_model_replaces_an_exported_adapter(cluster, store, model, tmp_path):
    for config in "adapter_config.json", "config.json":
        shards = [Shard("w", np.ones(4)), Shard(f".files/{config}", np.frombuffer(b"{}", np.uint8))]
        store.writer(model, shards).publish().wait()
        subprocess.run([*COMMAND, "export", model, tmp_path, "--url", cluster.url], check=True)
