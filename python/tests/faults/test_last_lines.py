"""A node that ends while the reader of its standard error is behind."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

from .rig import PATIENCE, until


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


def test_a_node_that_is_stopped_while_it_restarts_waits_for_its_log_only_once(make_cluster):
    cluster = make_cluster(["voter", "store"], ["--threads", "1"])
    host = cluster.hosts[1]
    pipe = Pipe(host)
    cluster.up()
    pipe.fill()
    shutil.rmtree(host.folder / "extents")
    until(lambda: not host.socket.exists(), "the node to stop")
    with contextlib.suppress(subprocess.TimeoutExpired):
        host.node.wait(2)
    host.node.send_signal(signal.SIGTERM)
    # One wait has 8 s left, and a second would make that 18 s.
    assert host.node.wait(17) == 0


def test_a_node_that_fails_exits_although_nobody_reads_its_log(make_cluster):
    host = make_cluster(["voter"]).hosts[0]
    Pipe(host).fill()
    host.url_file = host.url_file.with_name("reader.url")
    host.start()
    assert host.node.wait(PATIENCE) == 7
