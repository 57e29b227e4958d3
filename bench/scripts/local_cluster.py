"""A private three-node cluster for the length of a benchmark."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def local_cluster() -> Iterator[None]:
    """Makes it the default cluster of this process and its children."""
    with tempfile.TemporaryDirectory(prefix="reshard-") as folder:
        os.environ["RESHARD_RUNTIME_DIR"] = f"{folder}/run"
        command = [sys.executable, "-m", "reshard", "up", "--json", "--dir", f"{folder}/cluster"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout is not None
                os.environ["RESHARD_URL"] = json.loads(up.stdout.readline())["url"]
                yield
            finally:
                up.terminate()
