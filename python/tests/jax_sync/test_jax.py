import socket
import subprocess
import sys
from pathlib import Path


def test_two_processes_publish_rows_and_fetch_blocks(store, cluster, model, monkeypatch):
    monkeypatch.setenv("JAX_PLATFORMS", "cpu")
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    command = [sys.executable, Path(__file__).with_name("job.py"), cluster.url, model, str(port)]
    jobs = [subprocess.Popen([*command, it], stdout=subprocess.PIPE, text=True) for it in "01"]
    try:
        assert all(it.communicate(timeout=300)[0].endswith("passed\n") for it in jobs)
    finally:
        for it in jobs:
            it.kill()
    assert store.latest(model) == 3
