"""Connections that prove no credential keep no client out."""

import http.client
import resource
import subprocess
import sys

import pytest

from .rig import PATIENCE, publish

#: Keeps connections to a port open, each of which has sent the greeting. It prints a line once it has all.
CROWD = """
import resource, select, socket, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
ip, port, count, greeting = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4].encode()
poll, held = select.poll(), {}
def add():
    connection = socket.create_connection((ip, port))
    connection.send(greeting)
    held[connection.fileno()] = connection
    poll.register(connection, select.POLLRDHUP)
for _ in range(count):
    add()
print(flush=True)
for _ in range(10_000):
    for descriptor, _ in poll.poll(20)[:20]:
        poll.unregister(descriptor)
        held.pop(descriptor).close()
        add()
"""


def crowd(stranger, host, port, count, greeting=""):
    command = [sys.executable, "-c", CROWD, host.ip, str(port), str(count), greeting]
    assert stranger.popen(command, stdout=subprocess.PIPE).stdout.readline()


@pytest.mark.parametrize("greeting", ["", "reshard"], ids=["silent", "half a greeting"])
def test_a_crowd_past_the_limit_on_files_leaves_room_for_clients(make_cluster, greeting):
    cluster = make_cluster(["voter", "store", "bare"]).up()
    voter, store, stranger = cluster.hosts
    for host in (voter, store):
        resource.prlimit(host.node.pid, resource.RLIMIT_NOFILE, (512, 512))
        crowd(stranger, host, 7400, 2000, greeting)
    client = cluster.connect()
    assert publish(client, "m", 7) == 1
    assert client.get("m", "w", timeout=PATIENCE)[0] == 7
    assert "cannot accept" not in voter.log.read_text() + store.log.read_text()


def test_a_crowd_leaves_room_for_the_probes(make_cluster):
    cluster = make_cluster(["voter", "store", "bare"], ["--http", "0.0.0.0:7480"]).up()
    voter, _, stranger = cluster.hosts
    crowd(stranger, voter, 7480, 600)
    for _ in range(5):
        probe = http.client.HTTPConnection(voter.ip, 7480, timeout=PATIENCE)
        probe.request("GET", "/healthz")
        assert probe.getresponse().status == 200
