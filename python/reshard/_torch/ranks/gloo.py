"""A gloo group of reshard's own, with the ranks of one of the job's groups."""

from __future__ import annotations

import contextlib
import ipaddress
import os
import socket
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import PrefixStore, Store, TCPStore

#: How many ranks have ever begun to connect through this store.
NEWCOMERS_KEY = "reshard/newcomers"
#: Callers keep their own timeouts. A collective that they have left may wait any time for a late rank.
ENDLESS = timedelta(days=3650)
#: How often a wait for a collective looks at whether the group is being closed.
SLICE = timedelta(seconds=0.1)


class Closed(Exception):
    """The job's group is gone, or the process is exiting."""


class PrivateGroup:
    """Its calls block, and only one thread makes them. `pause` sleeps a moment, or raises `Closed`."""

    def __init__(self, store: Store, rank: int, size: int, has_gloo: bool, pause: Callable[[], None]) -> None:
        self._rank, self._size = rank, size
        # Connecting waits in the store, which would block the job's calls on the same connection.
        store = store.clone()
        route = None if has_gloo or "GLOO_SOCKET_IFNAME" in os.environ else _route_to(store)
        shown = None if route is None or _is_loopback(route[1]) else route[1]
        own = _fresh_prefix(store, size, shown, pause)
        gloo: Any = dist.ProcessGroupGloo
        if route is None:
            self._backend = gloo(own, rank, size, ENDLESS)
            return
        # A rank on the store's host may reach it by loopback, and must listen where the others reach it.
        address = own.get("host").decode() if shown is None and own.check(["host"]) else route[0]
        options = gloo._Options()
        options._devices, options._timeout = [gloo.create_device(hostname=address)], ENDLESS
        self._backend = gloo(own, rank, size, options)

    def all_gather(self, mine: torch.Tensor, check_open: Callable[[], None]) -> list[torch.Tensor]:
        everyone = [torch.empty_like(mine) for _ in range(self._size)]
        _complete(self._backend.allgather([everyone], [mine]), check_open)
        return everyone

    def maximum(self, values: torch.Tensor, check_open: Callable[[], None]) -> None:
        """Replace each element with the largest that any rank has in its place."""
        _complete(self._backend.allreduce(values, dist.ReduceOp.MAX), check_open)

    def close(self) -> None:
        """Have a receive time out, which is what makes gloo drop its connections and end its collectives."""
        for peer in set(range(self._size)) - {self._rank}:
            # Each of gloo's interfaces has its own connections, and the tag chooses among them.
            for tag in range(len(self._backend.options._devices)):
                with contextlib.suppress(RuntimeError):
                    room = torch.empty(1, device="cpu")
                    self._backend.recv([room], peer, tag).wait(timedelta(milliseconds=1))
        del self._backend


def _complete(work: dist.Work, check_open: Callable[[], None]) -> None:
    while not work.is_completed():
        check_open()
        with contextlib.suppress(RuntimeError):
            work.wait(SLICE)
    work.wait()


def _fresh_prefix(store: Store, size: int, host: str | None, pause: Callable[[], None]) -> Store:
    """Wait for all ranks, and give a part of the store that no earlier launch has used.

    torchrun keeps the store when it restarts a job, with the keys of ranks that have died. So each rank
    starts a new count, and those that are waiting move to it. Only living ranks can complete the last.
    """
    newest = store.add(NEWCOMERS_KEY, 1)
    while True:
        own, joined = PrefixStore(f"reshard/{newest}", store), newest
        if host is not None:
            own.set("host", host)
        count = own.add("ranks", 1)
        while count < size and newest == joined:
            pause()
            newest, count = store.add(NEWCOMERS_KEY, 0), own.add("ranks", 0)
        if count >= size:
            return own


def _route_to(store: Store) -> tuple[str, str] | None:
    """This host's address on the way to the store, and the store's.

    gloo would listen at the host name's address, which a job that only uses NCCL has never had to get right.
    """
    while isinstance(store, PrefixStore):
        store = store.underlying_store
    if not isinstance(store, TCPStore):
        return None
    # All ranks must choose one family, and the store listens on both.
    found = socket.getaddrinfo(store.host, store.port, type=socket.SOCK_DGRAM)
    family, kind, _, _, target = min(found, key=lambda it: it[0] != socket.AF_INET)
    # Connecting a datagram socket sends nothing, and only chooses a route.
    with socket.socket(family, kind) as probe:
        probe.connect(target)
        return probe.getsockname()[0], probe.getpeername()[0]


def _is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback
