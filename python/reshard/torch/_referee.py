"""A second place at which a group's ranks settle a vote, for when the group's store has died with a rank.

A rank asks the store first, and proposes its answer here. If the referee lives, all get its answer. If the
store does, all have proposed the same. So a referee that is dead, slow or out of reach is simply left out.
"""

from __future__ import annotations

import contextlib
import secrets
import socket
import threading
import weakref
from collections import Counter
from typing import NamedTuple

from torch._C._distributed_c10d import PrefixStore, Store, TCPStore

#: How long a rank waits for the referee before it goes without it: for good, if it has never answered.
ANSWER_S = 10.0
#: How long the referee waits for a question. It is sent at once, and others may be queuing.
QUESTION_S = 2.0
#: How long the referee's rank stays in its call for the others' questions. They ask as the vote ends.
LINGER_S = 2.0
MAX_MESSAGE_BYTES = 256
#: A rank is at most one vote behind another, since each vote needs all.
KEPT_DECISIONS = 2
LOOPBACK = "127.0.0.1"


class Address(NamedTuple):
    host_name: str
    ip: str
    port: int
    #: Only the group's ranks know it.
    secret: str


class _Answers:
    """How many ranks have been answered in each of the last votes."""

    def __init__(self, ranks: int) -> None:
        self._ranks, self._counts = ranks, Counter[int]()
        self._changed = threading.Condition()

    def count(self, vote: int) -> None:
        with self._changed:
            self._counts[vote] += 1
            self._counts = Counter(dict(sorted(self._counts.items())[-KEPT_DECISIONS:]))
            self._changed.notify_all()

    def wait(self, vote: int) -> None:
        """Wait for as many as in the vote before, since some may be unable to reach the referee."""
        with self._changed:
            expected = next((count for it, count in self._counts.items() if it < vote), self._ranks)
            self._changed.wait_for(lambda: self._counts[vote] >= expected, LINGER_S)


class Referee:
    """One rank's link to the referee. On the rank that hosts that, it runs for as long as this exists."""

    def __init__(self) -> None:
        self._address: Address | None = None
        self._has_answered = False
        self._answers: _Answers | None = None

    def host(self, store: Store, ranks: int) -> Address | None:
        """Start to answer, at the address from which this rank reaches the group's store."""
        try:
            family, ip = _address_towards(store)
            listener = socket.create_server((ip, 0), family=family, backlog=socket.SOMAXCONN)
        except OSError:
            return None
        listener.settimeout(None)
        address = Address(socket.gethostname(), ip, listener.getsockname()[1], secrets.token_hex(16))
        self._answers = _Answers(ranks)
        thread = threading.Thread(
            target=_serve, args=(listener, address.secret, self._answers), name="reshard.referee", daemon=True
        )
        thread.start()
        weakref.finalize(self, _stop, listener, thread).atexit = False
        return address

    def use(self, address: Address | None) -> None:
        is_loopback = address is not None and (address.ip == "::1" or address.ip.startswith("127."))
        is_elsewhere = address is not None and address.host_name != socket.gethostname()
        self._address = None if is_loopback and is_elsewhere else address

    def decide(self, vote: int, proposal: str) -> str:
        """The first proposal that the referee got for this vote. Without the referee, it is this one."""
        if (address := self._address) is None:
            return proposal
        try:
            with socket.create_connection((address.ip, address.port), ANSWER_S) as connection:
                _send(connection, address.secret, vote, proposal)
                decision = _receive(connection, address.secret)[1]
        except (OSError, ValueError):
            self._address = address if self._has_answered else None
            return proposal
        self._has_answered = True
        if self._answers is not None:
            # Once the call has returned, its caller may keep the GIL, stop or exit.
            self._answers.wait(vote)
        return decision


def _serve(listener: socket.socket, secret: str, answers: _Answers) -> None:
    decisions: dict[int, str] = {}
    with listener, contextlib.suppress(OSError):
        while True:
            with listener.accept()[0] as connection, contextlib.suppress(OSError, ValueError):
                connection.settimeout(QUESTION_S)
                vote, proposal = _receive(connection, secret)
                decision = decisions.setdefault(vote, proposal)
                decisions = dict(sorted(decisions.items())[-KEPT_DECISIONS:])
                _send(connection, secret, vote, decision)
                answers.count(vote)


def _stop(listener: socket.socket, thread: threading.Thread) -> None:
    # A forked child has the socket without the thread, and must leave it to its parent.
    if thread.is_alive():
        with contextlib.suppress(OSError):
            listener.shutdown(socket.SHUT_RDWR)


def _send(connection: socket.socket, secret: str, vote: int, verdict: str) -> None:
    connection.sendall(f"{secret} {vote} {verdict}\n".encode())


def _receive(connection: socket.socket, secret: str) -> tuple[int, str]:
    with connection.makefile("rb") as lines:
        line = lines.readline(MAX_MESSAGE_BYTES)
    given, vote, verdict = line.split()
    if not (line.endswith(b"\n") and secrets.compare_digest(given, secret.encode())):
        raise ValueError("the message is from none of the group's ranks")
    return int(vote), verdict.decode()


def _address_towards(store: Store) -> tuple[socket.AddressFamily, str]:
    """A store in a file has no host that could die, and gets loopback."""
    while isinstance(store, PrefixStore):
        store = store.underlying_store
    if not isinstance(store, TCPStore):
        return socket.AF_INET, LOOPBACK
    family, kind, _, _, target = socket.getaddrinfo(store.host, store.port, type=socket.SOCK_DGRAM)[0]
    # Connecting a datagram socket sends nothing, and only chooses a route.
    with socket.socket(family, kind) as probe:
        probe.connect(target)
        return family, probe.getsockname()[0]
