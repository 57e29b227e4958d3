"""A node that ends while the reader of its standard error is behind."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from .clock import Clock
from .rig import PATIENCE, until

FLUSHED_WITHIN = 10


class Pipe:
    """Takes the place of a host's log."""

    def __init__(self, host) -> None:
        # A failed test's logs are read, which would never end on a pipe.
        host.log = host.log.with_suffix(".pipe")
        os.mkfifo(host.log)
        self.fd, self.text = os.open(host.log, os.O_RDWR | os.O_NONBLOCK), b""

    def fill(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self.fd, b"\n")

    def read(self) -> str:
        """All that has come so far."""
        with contextlib.suppress(BlockingIOError):
            while True:
                self.text += os.read(self.fd, 1 << 16)
        return self.text.decode()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_node_that_stops_while_its_log_is_behind_writes_its_last_lines(make_cluster, restarts):
    cluster = make_cluster(["voter", "store"], ["--threads", "1"])
    host = cluster.hosts[1]
    pipe = Pipe(host)
    cluster.up()
    pipe.fill()
    socket = host.socket.stat().st_ctime_ns
    if restarts:
        shutil.rmtree(host.folder / "extents")
    else:
        host.node.send_signal(signal.SIGTERM)

    def has_closed_its_socket():
        with contextlib.suppress(FileNotFoundError):
            return host.socket.stat().st_ctime_ns != socket
        return True

    until(has_closed_its_socket, "the node to stop")
    with contextlib.suppress(subprocess.TimeoutExpired):
        host.node.wait(1)
    until(lambda: "the node has stopped" in pipe.read(), "its last line")


def waits_for_its_log(host) -> bool:
    """A node has nothing else to wait for once its runtime's threads have ended."""
    try:
        threads = [it.read_text() for it in Path(f"/proc/{host.node.pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return all("data" not in it and ") S " in it for it in threads)


def test_a_node_that_is_stopped_while_it_restarts_waits_for_its_log_only_once(make_cluster):
    cluster = make_cluster(["voter", "store"], ["--threads", "1"])
    host = cluster.hosts[1]
    pipe, clock = Pipe(host), Clock(host)
    cluster.up()
    pipe.fill()
    moments = [time.monotonic() + 1]
    clock.slow_down_at(moments[-1])
    shutil.rmtree(host.folder / "extents")

    def has_begun_to_wait():
        """Holds the node's clock back, so that its wait begins by the last of the moments."""
        now = time.monotonic()
        if not host.socket.exists() and waits_for_its_log(host):
            return True
        moments.append(now + 1)
        clock.slow_down_at(moments[-1])
        return False

    until(has_begun_to_wait, "the node to stop")
    host.node.send_signal(signal.SIGTERM)
    # Its clock gets the time for one wait. A second would outlast the test.
    clock.slow_down_at(moments[-1] + FLUSHED_WITHIN + 1)
    assert host.node.wait(PATIENCE) == 0


def test_a_node_that_fails_exits_although_nobody_reads_its_log(make_cluster):
    host = make_cluster(["voter"]).hosts[0]
    Pipe(host).fill()
    host.url_file = host.url_file.with_name("reader.url")
    host.start()
    assert host.node.wait(PATIENCE) == 7
