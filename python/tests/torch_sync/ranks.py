"""Eight processes in one gloo world, shared by tests because starting them takes seconds."""

import functools
import math
import multiprocessing
import os
import socket
import traceback
from collections.abc import Callable
from datetime import timedelta
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.checkpoint import _async_process_executor
from torch.distributed.tensor import DeviceMesh

import reshard
from reshard._torch.ranks import team as _team
from reshard.torch import Publisher

WORLD = 8
PATIENCE = timedelta(seconds=180)
#: After one rank has failed, the others may be stuck in a collective.
PATIENCE_AFTER_FAILURE = timedelta(seconds=5)

_context = multiprocessing.get_context("forkserver")
_context.set_forkserver_preload(["reshard.torch", "torch.distributed.checkpoint", "torch.distributed.fsdp"])


class Ranks:
    def __init__(self, url: str, folder: Path) -> None:
        self._url, self._folder, self._starts = url, folder, 0
        self._processes: list[Any] = []
        self._pipes: list[Connection] = []

    def run(self, function: Callable[..., Any], *arguments: object, dying: int | None = None) -> list[Any]:
        """Call `function(store, *arguments)` on every rank. The rank `dying` is expected to exit."""
        if not self._pipes:
            self._start()
        for pipe in self._pipes:
            pipe.send((function, arguments))
        results, failures, waiting = [None] * WORLD, [], dict(zip(self._pipes, range(WORLD), strict=True))
        while waiting:
            ready = wait(waiting, (PATIENCE_AFTER_FAILURE if failures else PATIENCE).total_seconds())
            if not ready:
                failures.append(f"ranks {list(waiting.values())} never returned")
                break
            for pipe in ready:
                rank = waiting.pop(pipe)
                try:
                    failure, results[rank] = pipe.recv()
                except EOFError:
                    self._processes[rank].join()
                    failure = None if rank == dying else f"it exited with {self._processes[rank].exitcode}"
                if dying is not None:
                    # gloo only wakes a rank when its neighbour goes, so survivors exit as real workers would.
                    self._processes[rank].kill()
                failures += [f"rank {rank}: {failure}"] if failure else []
        if failures or dying is not None:
            self.stop()
        assert not failures, "\n".join(failures[:2])
        return results

    def stop(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()
        self._processes, self._pipes = [], []

    def _start(self) -> None:
        self._starts += 1
        for rank in range(WORLD):
            ours, theirs = _context.Pipe()
            arguments = (rank, self._url, self._folder / f"world-{self._starts}", theirs)
            self._processes.append(_context.Process(target=_serve, args=arguments, daemon=True))
            self._processes[-1].start()
            self._pipes.append(ours)
            theirs.close()


def join_for_process_mode(rank: int, world_size: int, folder: Path) -> None:
    """Join a world of one's own, which can start torch's saving processes.

    torch draws a port for those and frees it seconds before they listen, so any other test could get it.
    This one stays bound, without listening.
    """
    os.environ.update(MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo")
    reserved = socket.socket()
    reserved.bind(("", 0))
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    _async_process_executor.get_free_port = lambda: reserved.getsockname()[1]
    meeting = f"file://{folder}/world"
    dist.init_process_group("gloo", meeting, timeout=PATIENCE, rank=rank, world_size=world_size)


def _serve(rank: int, url: str, meeting: Path, pipe: Connection) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{meeting}", timeout=PATIENCE, rank=rank, world_size=WORLD)
    store = reshard.connect(url)
    while True:
        function, arguments = pipe.recv()
        # Each run is a program of its own, which no earlier one's retries leave in doubt.
        for standing in _team._standings.values():
            standing.lead = 0
        try:
            pipe.send((None, function(store, *arguments)))
        except BaseException:
            pipe.send((traceback.format_exc(), None))


@functools.cache
def mesh(shape: tuple[int, ...], first: int = 0) -> DeviceMesh:
    """A mesh over the ranks from `first`. Every rank must ask for it."""
    members = torch.arange(first, first + math.prod(shape)).view(shape)
    return DeviceMesh("cpu", members, mesh_dim_names=("a", "b", "c")[: len(shape)])


def same_bits(left: torch.Tensor, right: torch.Tensor) -> bool:
    if (left.dtype, left.shape) != (right.dtype, right.shape):
        return False
    flat = (torch.empty(it.numel(), dtype=it.dtype).copy_(it.detach().flatten()) for it in (left, right))
    return not left.numel() or torch.equal(*(it.view(torch.uint8) for it in flat))


#: For tensors of `noise`.
NoisePublisher = functools.partial(Publisher, allow_nonfinite=True)


def noise(shape: tuple[int, ...], dtype: torch.dtype, seed: int) -> torch.Tensor:
    """Random bits, NaNs among them."""
    generator = torch.Generator().manual_seed(seed)
    count, top = math.prod(shape), 2 if dtype == torch.bool else 256
    data = torch.randint(top, (max(count, 1) * dtype.itemsize,), dtype=torch.uint8, generator=generator)
    return data.view(dtype)[:count].view(shape)
