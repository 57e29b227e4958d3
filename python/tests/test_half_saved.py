"""An import of a folder in which a save has stopped half way."""

import json
import os
import subprocess

import numpy as np
from conftest import COMMAND
from safetensors.numpy import save_file


def test_a_copy_without_the_files_times_is_imported_as_it_is(cluster, store, model, tmp_path):
    shards = {"a": "1.safetensors", "b": "2.safetensors"}
    for step, (name, file) in zip((2, 1), shards.items(), strict=True):
        save_file({name: np.full(4, step)}, tmp_path / file)
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    for path in tmp_path.iterdir():
        os.utime(path, (1, 1))
    assert subprocess.run([*COMMAND, "import", model, tmp_path, "--url", cluster.url]).returncode == 0
    assert [store.get(model, name)[0] for name in shards] == [2, 1]
