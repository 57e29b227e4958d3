"""`--load-format reshard` refuses bad settings before the engine starts. Real engines run in `stacks`."""

import contextlib
import os
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
from test_following import until

from reshard import Shard
from reshard._engines import starting


@pytest.fixture(autouse=True)
def own_cache(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(os, "environ", dict(os.environ))


@pytest.mark.parametrize("extra", ["{", "[]", {"pins": "live"}])
def test_unknown_settings_are_refused_with_the_known_ones(extra):
    with pytest.raises(SystemExit, match="pin, name, max_behind"):
        starting.start("policy", extra, None, 8000, follows=False)


@pytest.mark.parametrize("extra", [{"running": "never"}, {"max_paused": 0}])
def test_a_wrong_value_is_refused_at_once(extra, capfd):
    with pytest.raises(SystemExit):
        starting.start("policy", {**extra, "timeout": 1}, None, 8000, follows=False)
    assert "invalid value" in capfd.readouterr().err


def test_the_same_files_always_get_the_same_whole_folder(store, model):
    config = Shard(".files/config.json", np.frombuffer(b"{}", np.uint8))
    with store.writer(model, [Shard("w", np.zeros(4, np.float32)), config]) as writer:
        writer.publish().wait()
    folder = Path(starting.start(model, "{}", None, 8000, follows=False))
    (folder / "config.json").unlink()
    assert starting.start(model, {}, None, 8000, follows=False) == str(folder)
    assert (folder / "config.json").read_text() == "{}" and list(folder.parent.iterdir()) == [folder]


def test_a_version_without_a_tokenizer_is_refused_if_the_server_needs_one(store, model):
    def start_with(*names):
        files = [Shard(f".files/{it}", np.frombuffer(b"{}", np.uint8)) for it in names]
        with store.writer(model, [Shard("w", np.zeros(4, np.float32)), *files]) as writer:
            writer.publish().wait()
        return starting.start(model, {}, None, 8000, follows=False, needs_tokenizer=True)

    with pytest.raises(SystemExit, match="without a tokenizer"):
        start_with("config.json", "modeling.py")
    assert Path(start_with("config.json", "tekken.json"), "tekken.json").exists()


def test_a_server_that_is_killed_as_it_waits_for_a_version_leaves_no_process(cluster, model):
    def exports() -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            return [it for it in server.children() if it.cmdline()[3:5] == ["reshard", "export"]]
        return []

    def has_ended() -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            return export.status() == psutil.STATUS_ZOMBIE
        return True

    code = f"from reshard._engines.starting import start; start({model!r}, None, None, 8000, follows=False)"
    with psutil.Popen([sys.executable, "-c", code], env=os.environ) as server:
        try:
            until(exports)
            (export,) = exports()
        finally:
            server.kill()
    try:
        until(has_ended)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            export.kill()
