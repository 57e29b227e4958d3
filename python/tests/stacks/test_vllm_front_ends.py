"""A core must notice a front end whose host closes no connection."""

import subprocess
import sys

#: It runs in a network of its own, where taking down the loopback silences the front end.
WATCH = """
import queue, subprocess, zmq
from zmq.utils.monitor import recv_monitor_message
from reshard.vllm import _front_ends

_front_ends.PROBE_EVERY_S = _front_ends.MISSED_PROBES = 1
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
front_end, endings = zmq.Context().socket(zmq.PULL), queue.Queue()
greetings = front_end.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED)
front_end.bind(address := "tcp://127.0.0.1:5000")
_front_ends.watch_front_ends([address], endings.put)
for _ in range(2):
    recv_monitor_message(greetings)
    # Probes begin only once nothing is in flight.
    while "keepalive" not in subprocess.check_output(["ss", "-tno", "dport = 5000"], text=True):
        pass
    assert endings.empty()
    subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
    assert endings.get() is False
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    assert endings.get() is True
"""


def test_a_front_end_that_vanishes_has_ended_each_time_that_it_does():
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-c", WATCH]
    subprocess.run(command, check=True, timeout=120)
