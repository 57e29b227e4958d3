"""What a set of machines' links and disks carry, with no reshard involved.

Run `python3 benchmarks/links.py MACHINE,MACHINE,... INDEX SENDERS MEGABYTES [FOLDER]` on all of them at once. The
first SENDERS machines send over plain TCP, and each of the others receives MEGABYTES from them in equal parts. With
SENDERS 0, every machine receives that much from all the others. With FOLDER, a sender then writes and syncs a new
file of that size there. Each machine prints its own rates as one line of JSON.
"""

import json
import os
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 7290
BLOCK = memoryview(os.urandom(1 << 20))
CONNECT_TRIES = 600


def connect(machine: str) -> socket.socket:
    for _ in range(CONNECT_TRIES):
        try:
            return socket.create_connection((machine, PORT))
        except ConnectionRefusedError:
            time.sleep(0.1)
    raise SystemExit(f"{machine} isn't listening on port {PORT}")


def send(connection: socket.socket, size: int) -> None:
    with connection:
        connection.recv(1)
        for start in range(0, size, len(BLOCK)):
            connection.sendall(BLOCK[: size - start])


def receive(connection: socket.socket) -> int:
    buffer, total = bytearray(len(BLOCK)), 0
    with connection:
        connection.sendall(b"!")
        while count := connection.recv_into(buffer):
            total += count
    return total


def disk_rate(folder: str, size: int) -> float:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        began = time.monotonic()
        written = sum(file.write(BLOCK) for _ in range(0, size, len(BLOCK)))
        os.fsync(file.fileno())
        return written / (time.monotonic() - began)


def main(machines: list[str], index: int, senders: int, size: int, folder: str | None) -> None:
    others = machines[:index] + machines[index + 1 :]
    sources = others if senders == 0 else machines[:senders] if index >= senders else []
    askers = len(others) if senders == 0 else len(machines) - senders if index < senders else 0
    rates = {}
    with socket.create_server(("", PORT), backlog=len(machines)) as server:
        with ThreadPoolExecutor(2 * len(machines)) as threads:
            # Every connection is made before any byte moves, so the machines start together.
            incoming = [connect(source) for source in sources]
            part = size // (senders or len(others))
            sends = [threads.submit(send, server.accept()[0], part) for _ in range(askers)]
            began = time.monotonic()
            if received := sum(threads.map(receive, incoming)):
                rates["received_mb_s"] = received / 1e6 / (time.monotonic() - began)
            for sent in sends:
                sent.result()
    if folder and askers:
        rates["disk_mb_s"] = disk_rate(folder, size) / 1e6
    print(json.dumps({name: round(rate, 1) for name, rate in rates.items()}))


if __name__ == "__main__":
    names, place, count, megabytes, *rest = sys.argv[1:]
    main(names.split(","), int(place), int(count), int(megabytes) * 10**6, rest[0] if rest else None)
