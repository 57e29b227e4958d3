"""Checks reshard's work on a GPU, which `RESHARD_ON_DEVICE=1` turns on. It runs a cluster of its own.

python -m reshard.torch.check_gpu [--gb 2]

It compares every bit after each sync, prints the times, and exits with an error at the first difference.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import logging
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TypeVar

import torch

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard._engines import live
from reshard._torch.device.workspace import SWITCH

from . import Part, Publisher, Subscriber

__all__ = ["main"]

T = TypeVar("T")

#: Of each matrix, as in an expert's layer.
SHAPE = 2048, 4096
STEPS, SHARE = 3, 0.02


def main() -> None:
    """Run the check with this process's arguments."""
    parser = argparse.ArgumentParser(prog=f"python -m {__spec__.name}", description=__doc__)
    parser.add_argument("--gb", type=float, default=2, help="the model's size; it needs five times that free")
    count = max(2, round(parser.parse_args().gb * 1e9 / (2 * SHAPE[0] * SHAPE[1])))
    if not torch.cuda.is_available():
        raise SystemExit("torch finds no CUDA device")
    print(f"{torch.cuda.get_device_name()}, torch {torch.__version__}, reshard {reshard.__version__}")
    os.environ[SWITCH] = "1"
    with _cluster() as url, reshard.connect(url) as store:
        _check(store, count, torch.Tensor.cuda, torch.device("cuda", torch.cuda.current_device()))
    print(f"Every bit was right, so {SWITCH}=1 works on this GPU.")


def _check(
    store: reshard.Store, count: int, place: Callable[[torch.Tensor], torch.Tensor], device: torch.device
) -> None:
    source = {
        f"w{at}": place(torch.zeros(SHAPE, dtype=torch.bfloat16)).normal_(0, 0.02) for at in range(count)
    }
    print(f"{sum(it.nbytes for it in source.values()) / 1e9:.2f} GB, with {SHARE:.0%} changed in each step")
    with Publisher(store, "check", source) as publisher:

        def step() -> int:
            for it in source.values():
                it.view(torch.int16).bitwise_xor_((torch.rand(SHAPE, device=it.device) < SHARE).short())
            return _timed("the trainer is blocked", publisher.publish).wait()

        step()
        _check_a_subscriber(store, source, step)
        _check_an_engine(store, source, step, device)


def _check_a_subscriber(
    store: reshard.Store, source: Mapping[str, torch.Tensor], step: Callable[[], int]
) -> None:
    """It has half of each matrix's columns, and starts from what they are now."""
    half = SHAPE[1] // 2
    target = {name: Part(it[:, half:].clone(), (0, half), SHAPE) for name, it in source.items()}
    with Subscriber(store, "check", target, assume=store.latest("check")) as subscriber:
        for at in range(STEPS + 1):
            with subscriber.stage(step()) as staged:
                if is_harmed := at == STEPS:
                    target["w0"].tensor[7, 7] += 1
                _timed("a subscriber mends a weight" if is_harmed else "a subscriber pauses", staged.apply)
            _expect_equal((target[name].tensor, it[:, half:]) for name, it in source.items())
            read = subscriber.last_read
            if read is None or (read.reason is not None) != is_harmed:
                raise SystemExit(f"the device's sums are wrong: {read}")


class _Engine(torch.nn.Module):
    """It shuffles its matrices as fast kernels do, and derives a tensor from the first."""

    def __init__(self, names: Iterable[str], device: torch.device) -> None:
        super().__init__()
        self.names = list(names)
        self.weight = torch.nn.Parameter(
            torch.zeros(len(self.names), *SHAPE, dtype=torch.bfloat16, device=device), requires_grad=False
        )
        self.derived = torch.zeros(SHAPE[1], device=device)

    def load(self, tensor: Callable[[str], torch.Tensor]) -> None:
        for own, name in zip(self.weight, self.names, strict=True):
            own.copy_(_shuffled(own.copy_(tensor(name))))
        self.derived.copy_(self.weight[0, 0].float() * 2)


def _shuffled(matrix: torch.Tensor) -> torch.Tensor:
    return matrix.view(-1, 4, 8, SHAPE[1] // 64, 64).permute(3, 0, 2, 1, 4).reshape(SHAPE)


def _check_an_engine(
    store: reshard.Store, source: Mapping[str, torch.Tensor], step: Callable[[], int], device: torch.device
) -> None:
    """As a rank of vLLM or SGLang that starts with no weights."""
    engine, log = _Engine(source, device), logging.getLogger("reshard")
    buffers = [reshard.Shard(name, torch.empty(SHAPE, dtype=torch.bfloat16), (0, 0)) for name in source]
    with store.lease("check") as held:
        info = held.info
        made = live.learn(
            engine,
            info,
            buffers,
            engine.load,
            live.LoadCode(),
            live.Caches(engine),
            lambda: None,
            log,
            of_all_ranks=lambda it: [it],
            in_place=False,
            ahead=held,
        )
    if made is None or not made.is_in_place or made.buffered:
        raise SystemExit("an engine's weights can't be patched in place on this device")
    shards = made.shards_and(())
    follower = live.LiveFollower(
        lambda: store._unlisted_reader("check", shards), info, "nothing", log, is_written=False
    )

    def pause() -> None:
        made.wait_for_the_engine()
        follower.write()
        made.write()

    with contextlib.closing(follower):
        for at in range(STEPS + 1):
            follower.fetch(store.info("check", step()) if at else info, Deadline(None, TRANSFER_TIMEOUT))
            _timed("an engine pauses" if at else "an engine takes a whole version", pause)
            _expect_equal(zip(engine.weight, map(_shuffled, source.values()), strict=True))
            _expect_equal([(engine.derived, engine.weight[0, 0].float() * 2)])
            if at and follower.received_bytes() > info.nbytes / 4:
                raise SystemExit("the device's sums are wrong, since an engine has pulled a version whole")


def _expect_equal(pairs: Iterable[tuple[torch.Tensor, torch.Tensor]]) -> None:
    if not all(torch.equal(ours.view(torch.int16), theirs.view(torch.int16)) for ours, theirs in pairs):
        raise SystemExit(f"WRONG BITS: leave {SWITCH} unset on this GPU")


def _timed(what: str, work: Callable[[], T]) -> T:
    torch.accelerator.synchronize(0)
    start, result = time.monotonic(), work()
    print(f"{1000 * (time.monotonic() - start):9.1f} ms: {what}", flush=True)
    return result


@contextlib.contextmanager
def _cluster() -> Iterator[str]:
    with tempfile.TemporaryDirectory(prefix="reshard-") as folder:
        os.environ["RESHARD_RUNTIME_DIR"] = f"{folder}/run"
        os.environ.pop("RESHARD_SOCKET", None)
        command = [sys.executable, "-P", "-m", "reshard", "up", "--json", "--dir", f"{folder}/cluster"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
            try:
                assert up.stdout is not None
                if not (line := up.stdout.readline()):
                    raise SystemExit("the check's cluster didn't start")
                yield json.loads(line)["url"]
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
