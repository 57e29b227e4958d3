"""Runs each test of this folder in a pytest of its own, inside private network, mount and PID namespaces.

So a test may make hosts, cut links and mount file systems, and nothing that it starts outlives it.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from .rig import FOLDER_VARIABLE, Cluster

# Without a session of its own, a test's paused processes would get SIGHUP if the shell that started it ended.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", "setsid"]


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if FOLDER_VARIABLE in os.environ:
        return None
    as_root = ["--map-root-user"] if os.geteuid() else []
    options = ["-q", "--timeout=0", "-p", "no:cacheprovider"]
    options += ["--runxfail"] * pyfuncitem.config.option.runxfail
    # pytest's own folders have names too long for a Unix socket.
    with tempfile.TemporaryDirectory(prefix="reshard-") as folder:
        environment = {name: it for name, it in os.environ.items() if not name.startswith("RESHARD_")}
        environment |= {FOLDER_VARIABLE: folder, "RESHARD_RUNTIME_DIR": f"{folder}/run"}
        environment |= {"TMPDIR": folder, "XDG_DATA_HOME": folder, "OMP_NUM_THREADS": "1"}
        ran = subprocess.run(
            [*UNSHARE, *as_root, sys.executable, "-m", "pytest", *options, pyfuncitem.nodeid],
            cwd=pyfuncitem.config.rootpath,
            env=environment,
            stdin=subprocess.DEVNULL,
        )
        if ran.returncode:
            for log in sorted(Path(folder).glob("*.log")):
                print(f"--- The end of {log.name}", *log.read_text().splitlines()[-20:], sep="\n")
            pytest.fail("it failed in its namespaces, as its output shows", pytrace=False)
    # The run inside has compared the error with the mark's.
    if known := pyfuncitem.get_closest_marker("xfail"):
        pytest.xfail(known.kwargs["reason"])
    return True


@pytest.fixture
def make_cluster():
    """Takes the arguments of `Cluster`. A test has one cluster, and calls `up` to start it."""
    return Cluster
