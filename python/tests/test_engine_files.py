"""How an engine reads each version's config."""

import json
import subprocess
import time

import numpy as np
import transformers
from conftest import COMMAND

import reshard
from reshard._engines.settings import Settings
from reshard._files import file_shards


def test_a_host_whose_engine_checks_each_config_is_not_said_to_read_whole(store, model, tmp_path):
    (config := transformers.LlamaConfig()).save_pretrained(tmp_path)
    settings, weights = Settings(config, str(tmp_path), None), np.zeros(1 << 16, np.float32)
    files = file_shards({"config.json": config.to_json_string()})
    writer = store.writer(model, [reshard.Shard("weight", weights), *files])
    reader = store.reader(model, [reshard.Shard("weight", weights.copy())])
    for step in range(3):
        weights[step] += 1
        version = writer.publish().wait()
        # This comes first, so that a report of the host's sync has any whole read in it.
        settings.check(store, model, store.info(model), None)
        reader.fetch(version)

    deadline = time.monotonic() + 90
    while not (last := _syncs(model)[version])["hosts"]:
        assert time.monotonic() < deadline
    assert last["whole_hosts"] == {}


def _syncs(model):
    shown = json.loads(subprocess.check_output([*COMMAND, "show", model, "--json"]))
    return {it["version"]: it for it in shown["history"]}
