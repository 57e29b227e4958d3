"""Time archiving against a plain parallel client, and time syncs beside it.

    unshare --map-root-user --net python bench/archive.py [--mib 2048] [--mbit 4000]

It starts SeaweedFS and three nodes. `weed`, `curl`, `ip` and `reshard` must be on PATH. With `--mbit`, all
their TCP traffic shares one link of that rate.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

import reshard

SERVER = "http://127.0.0.1:8333"
CURL = ["curl", "-sf", "--no-progress-meter", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "id:secret"]
CURL += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
EXTENT_MIB = 32
#: As many as three stores have in flight.
PARALLEL = 24
ROUNDS = 3
#: The trainer's time between two syncs.
STEP_S = 1.0


@contextlib.contextmanager
def running(*command: str | Path, until: signal.Signals) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.send_signal(until)


def timed(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Job:
    """One writer and one reader of a model in which 2% of the elements change in a step."""

    def __init__(self, store: reshard.Store, mib: int) -> None:
        self.random = np.random.default_rng(0)
        self.weights = self.random.integers(1 << 15, size=mib << 19, dtype=np.uint16)
        self.copy = np.zeros_like(self.weights)
        self.writer = store.writer("m", [reshard.Shard("w", self.weights)])
        self.reader = store.reader("m", [reshard.Shard("w", self.copy)])

    def train(self) -> None:
        self.weights[np.cumsum(self.random.integers(1, 99, size=self.weights.size // 51))] += 1

    def sync(self) -> float:
        took = timed(lambda: self.reader.fetch(self.writer.publish().wait(saved=False)))
        assert np.array_equal(self.weights, self.copy)
        return took

    def step(self, meanwhile: Callable[[], object] = lambda: None) -> float:
        self.train()
        meanwhile()
        time.sleep(STEP_S)
        return self.sync()


def one_round(store: reshard.Store, job: Job, folder: Path, url: str) -> Iterator[tuple[str, float]]:
    """Yield seconds by what they are of."""

    def settle() -> None:
        store.wait_saved("m", store.latest("m") or 0)
        time.sleep(STEP_S)

    yield from (("sync, no archive", job.step()) for _ in range(4))
    settle()
    targets = f"{SERVER}/bench/plain-[1-{job.weights.nbytes // (EXTENT_MIB << 20)}]"
    parallel = ["--parallel", "--parallel-immediate", "--parallel-max", str(PARALLEL)]
    yield "whole, curl", timed(lambda: run(*CURL, *parallel, "-T", folder / "extent", targets))
    store.configure("m", archive=url, archive_every=1)
    yield "whole, archive", timed(lambda: store.archive("m"))
    yield from (("sync, archiving each", job.step()) for _ in range(4))
    store.wait_archived("m")
    yield "restore", timed(lambda: run("reshard", "archive", "restore", "m", url, "--as", "copy"))
    store.remove_model("copy")

    def begin_whole() -> None:
        store.configure("m", archive=f"{url}-again", archive_every=0)
        store.pin("m", store.latest("m") or 0, "whole")

    yield "sync, beside a whole upload", job.step(begin_whole)
    store.configure("m", archive=False)
    store.unpin("m", "whole")
    time.sleep(5 * STEP_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=2048)
    parser.add_argument("--mbit", type=int)
    args = parser.parse_args()
    if subprocess.check_output(["ip", "link", "show", "up"]):
        parser.error("run it in a network namespace of its own")
    run("ip", "link", "set", "lo", "up")
    os.environ.update(AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="secret", AWS_ENDPOINT_URL=SERVER)
    seconds: dict[str, list[float]] = {}
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "s3").mkdir()
        (folder / "extent").write_bytes(os.urandom(EXTENT_MIB << 20))
        stack.enter_context(
            running(Path(__file__).parents[1] / "testing/s3-server", folder / "s3", until=signal.SIGKILL)
        )
        for request in (
            ["-X", "PUT", f"{SERVER}/bench"],
            ["-T", str(folder / "extent"), f"{SERVER}/bench/up"],
        ):
            run(*CURL, "--retry", "60", "--retry-delay", "1", "--retry-all-errors", *request)
        up = stack.enter_context(
            running("reshard", "up", "--json", "--dir", folder / "up", until=signal.SIGTERM)
        )
        assert up.stdout
        os.environ["RESHARD_URL"] = json.loads(up.stdout.readline())["url"]
        store = stack.enter_context(reshard.connect())
        job = Job(store, args.mib)
        job.sync()
        job.step()
        if args.mbit:
            run(*f"tc qdisc add dev lo root tbf rate {args.mbit}mbit burst 1mb latency 20ms".split())
        for number in range(ROUNDS):
            for what, took in one_round(store, job, folder, f"s3://bench/{number}"):
                seconds.setdefault(what, []).append(took)
    for what, times in seconds.items():
        print(f"{what}: median {statistics.median(times):.3f} s, from {min(times):.3f} to {max(times):.3f}")


if __name__ == "__main__":
    main()
