"""Noticing that a core has no front end left. vLLM's core and workers outlive a server that is killed."""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence

import zmq
from zmq.utils.monitor import recv_monitor_message


def when_all_have_ended(addresses: Sequence[str], then: Callable[[], None]) -> None:
    """Call `then`, in another thread. Each address is where one front end takes the core's outputs.

    The core's parent would be no guide: front ends may be its siblings, or run on another host.
    """

    def watch() -> None:
        context = zmq.Context()
        try:
            _outwait(context, addresses)
        finally:
            context.destroy(linger=0)
        then()

    threading.Thread(target=watch, name="reshard.front_ends", daemon=True).start()


def _outwait(context: zmq.Context[zmq.Socket[bytes]], addresses: Sequence[str]) -> None:
    """Nothing is sent on these connections. The kernel closes a dead process's, and keeps a paused one's."""
    sockets, poller = [context.socket(zmq.PUSH) for _ in addresses], zmq.Poller()
    for socket, address in zip(sockets, addresses, strict=True):
        monitor = socket.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED | zmq.EVENT_DISCONNECTED)
        poller.register(monitor, zmq.POLLIN)
        socket.connect(address)
    is_running: dict[object, bool] = {}
    while not is_running or any(is_running.values()):
        for monitor, _ in poller.poll():
            if recv_monitor_message(monitor)["event"] == zmq.EVENT_HANDSHAKE_SUCCEEDED:
                is_running[monitor] = True
            elif monitor in is_running:
                is_running[monitor] = False
