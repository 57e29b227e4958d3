"""Clusters for tests, each started by `reshard up --json` in a private folder."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

import reshard

COMMAND = [sys.executable, "-m", "reshard"]
#: Those tests have an environment of their own: run `scripts/megatron test`.
collect_ignore = ["megatron"]
# Many tests need only two nodes, or check a cluster just after a force.
os.environ["RESHARD_FEW_VOTERS"] = "1"


def is_stopped(pid: int, states: str = "TtZX") -> bool:
    """Whether no thread of the process runs. With the states "ZX", whether it is dead."""
    for thread in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if thread.read_text().rpartition(")")[2].split()[0] not in states:
                return False
    return True


def extent_sizes(folder: Path) -> dict[Path, int]:
    """The files of extents and deltas below a folder. A store makes and deletes spares at any time."""
    sizes = {}
    for path in folder.glob("**/extents/*.extent"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            if file.read(15)[8:] in (b"RSHDEXT", b"RSHDDLT"):
                sizes[path] = os.fstat(file.fileno()).st_size
    return sizes


class Cluster:
    """A running `reshard up`. `nodes` is the list that it printed."""

    def __init__(self, folder: Path, nodes: int = 3) -> None:
        self.folder = folder
        # Its own runtime folder keeps it from becoming the user's default cluster.
        self.environment = {**os.environ, "RESHARD_RUNTIME_DIR": str(folder / "run")}
        command = [*COMMAND, "up", "--json", "--nodes", str(nodes), "--dir", str(folder / "cluster")]
        self._up = subprocess.Popen(command, stdout=subprocess.PIPE, env=self.environment)
        self._restarted: list[subprocess.Popen[bytes]] = []
        ready = json.loads(self._up.stdout.readline())
        self.url: str = ready["url"]
        self.nodes: list[dict] = ready["nodes"]

    def kill(self, index: int) -> None:
        os.kill(pid := self.nodes[index]["pid"], signal.SIGKILL)
        # It keeps its port until its last thread has ended.
        while not is_stopped(pid, "ZX"):
            time.sleep(0.01)

    def restart(self, index: int) -> None:
        node = subprocess.Popen(self.nodes[index]["command"], env=self.environment)
        self._restarted.append(node)
        self.nodes[index]["pid"] = node.pid

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        """Stop every node for a while, so that any call that needs one waits."""
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            # On a busy machine, a node's threads may serve a whole read before the signal stops them.
            while not all(is_stopped(node["pid"]) for node in self.nodes):
                time.sleep(0.01)
            yield
        finally:
            for node in self.nodes:
                os.kill(node["pid"], signal.SIGCONT)

    def status(self) -> dict:
        command = [*COMMAND, "status", "--json"]
        return json.loads(subprocess.check_output(command, env={**self.environment, "RESHARD_URL": self.url}))

    def wait_until_healthy(self) -> None:
        """Wait until every node is back, and every version has its two copies."""
        command, deadline = [*COMMAND, "status", "--check"], time.monotonic() + 120
        environment = {**self.environment, "RESHARD_URL": self.url}
        while (check := subprocess.run(command, env=environment, capture_output=True)).returncode:
            assert time.monotonic() < deadline, check
            time.sleep(0.1)

    def stop(self) -> None:
        for process in (*self._restarted, self._up):
            process.terminate()
        for process in (*self._restarted, self._up):
            process.communicate(timeout=60)


@contextlib.contextmanager
def running(nodes: int = 3) -> Iterator[Cluster]:
    """Run a cluster, and make it the default of this process and its children."""
    # pytest's own folders have names too long for a Unix socket.
    with tempfile.TemporaryDirectory(prefix="reshard-") as folder, pytest.MonkeyPatch.context() as patch:
        cluster = Cluster(Path(folder), nodes)
        try:
            patch.setenv("RESHARD_URL", cluster.url)
            patch.setenv("RESHARD_RUNTIME_DIR", cluster.environment["RESHARD_RUNTIME_DIR"])
            patch.delenv("RESHARD_SOCKET", raising=False)
            yield cluster
        finally:
            cluster.stop()


def listed(store: reshard.Store, model: str, expected: dict[str, int | None]) -> None:
    """Wait until exactly these readers are listed, once each, with these versions."""
    deadline = time.monotonic() + 90
    while (found := [(it.name, it.version) for it in store.readers(model)]) != sorted(expected.items()):
        assert time.monotonic() < deadline, found
        time.sleep(0.01)


@pytest.fixture(scope="session", autouse=True)
def ctrl_c_interrupts() -> None:
    """A shell's background job inherits SIGINT ignored, and Python leaves it so."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """Shared by all tests, so don't harm it."""
    with running() as cluster:
        yield cluster


@pytest.fixture
def own_cluster() -> Iterator[Cluster]:
    """For a test that kills or pauses nodes."""
    with running() as cluster:
        yield cluster


@pytest.fixture
def two_stores() -> Iterator[Cluster]:
    """For a test that counts bytes on disk. Copies have no third store to move to."""
    with running(2) as cluster:
        yield cluster


@pytest.fixture
def store(cluster: Cluster) -> Iterator[reshard.Store]:
    with reshard.connect(cluster.url) as store:
        yield store


@pytest.fixture
def model() -> str:
    """A name that no other test uses."""
    return f"model-{uuid.uuid4().hex}"
