"""Forwards TCP from an address in this network namespace to the same one in the operator's."""

import contextlib
import ctypes
import os
import socket
import sys
import threading


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


ip, port = sys.argv[1].split(":")
listener = socket.create_server((ip, int(port)))
assert ctypes.CDLL(None).setns(os.open("/proc/1/ns/net", os.O_RDONLY), 0) == 0
print("listening", flush=True)
while True:
    near, (_, near_port) = listener.accept()
    far = socket.create_connection((ip, int(port)))
    # Now and then the two namespaces give out the same port, which would hide the tunnel.
    while far.getsockname()[1] == near_port:
        far = socket.create_connection((ip, int(port)))
    for ends in (near, far), (far, near):
        threading.Thread(target=pump, args=ends).start()
