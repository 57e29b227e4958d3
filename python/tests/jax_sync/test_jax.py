import socket
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.fixture
def start_job(cluster, model, monkeypatch):
    """The coordinator's port stays bound, without listening, so that no other test gets it."""
    monkeypatch.setenv("JAX_PLATFORMS", "cpu")
    processes = []

    def start(script, *arguments):
        command = [sys.executable, Path(__file__).with_name(script), cluster.url, model, str(port)]
        for process in "01":
            processes.append(
                subprocess.Popen([*command, process, *arguments], stdout=subprocess.PIPE, text=True)
            )
        return processes

    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port = reserved.getsockname()[1]
        yield start
    for process in processes:
        process.kill()
        process.wait()


def has_passed(process):
    return process.communicate(timeout=300)[0].endswith("passed\n")


def test_two_processes_publish_rows_and_fetch_blocks(store, model, start_job):
    assert all(map(has_passed, start_job("job.py")))
    assert store.latest(model) == 3


def test_a_fetch_fails_in_both_processes_if_one_is_interrupted_late_or_paused(start_job):
    assert all(map(has_passed, start_job("stranded.py")))
