"""Noticing that a core has no front end left. vLLM's core and workers outlive a server that is killed."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator, Sequence

import zmq
from zmq.utils.monitor import recv_monitor_message

#: A silent connection is probed this often. Its host counts as gone once it has missed `MISSED_PROBES`.
PROBE_EVERY_S, MISSED_PROBES = 5, 5


def watch_front_ends(addresses: Sequence[str], then: Callable[[bool], None]) -> None:
    """Call `then` in another thread, with False once all have ended, and with True if one comes back.

    Each address is where one front end takes the core's outputs. The core's parent would be no guide: front
    ends may be its siblings, or run on another host.
    """

    def watch() -> None:
        context = zmq.Context()
        try:
            for has_any in _changes(context, addresses):
                then(has_any)
        finally:
            context.destroy(linger=0)

    threading.Thread(target=watch, name="reshard.front_ends", daemon=True).start()


def _changes(context: zmq.Context[zmq.Socket[bytes]], addresses: Sequence[str]) -> Iterator[bool]:
    """Nothing is sent on these connections. The kernel closes a dead process's, and keeps a paused one's."""
    sockets, poller = [context.socket(zmq.PUSH) for _ in addresses], zmq.Poller()
    for socket, address in zip(sockets, addresses, strict=True):
        monitor = socket.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED | zmq.EVENT_DISCONNECTED)
        poller.register(monitor, zmq.POLLIN)
        socket.tcp_keepalive, socket.tcp_keepalive_cnt = 1, MISSED_PROBES
        socket.tcp_keepalive_idle = socket.tcp_keepalive_intvl = PROBE_EVERY_S
        socket.connect(address)
    running, have_ended = set[object](), False
    while True:
        for monitor, _ in poller.poll():
            if recv_monitor_message(monitor)["event"] == zmq.EVENT_HANDSHAKE_SUCCEEDED:
                running.add(monitor)
                if have_ended:
                    have_ended = False
                    yield True
            elif monitor in running:
                running.remove(monitor)
                if have_ended := not running:
                    yield False
