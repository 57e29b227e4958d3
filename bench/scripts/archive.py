"""Time archiving against a plain parallel client, and time syncs beside it.

    unshare --map-root-user --net python bench/scripts/archive.py [--mib 2048] [--mbit 4000]

It starts SeaweedFS and three nodes. `weed`, `curl` and `tc` must be on PATH. With `--mbit`, syncs
and uploads share one link of that rate.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from local_cluster import local_cluster

import reshard

SERVER = "http://127.0.0.1:8333"
CURL = ["curl", "-sf", "--no-progress-meter", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "id:secret"]
CURL += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
SERVERS_OWN_PORTS = (8080, 8888, 9333, 18080, 18888, 19333)
EXTENT_MIB = 32
#: As many as three stores have in flight.
PARALLEL = 24
#: The trainer's time between two syncs.
STEP_S = 1.0


@contextlib.contextmanager
def running(*command: str | Path) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def timed(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def throttle(mbit: int) -> None:
    """Slow loopback down, but for what the server's own parts send each other."""
    rules = ["qdisc add dev lo root handle 1: htb default 1"]
    rules += [
        f"class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit burst 1mb cburst 1mb quantum 65536"
    ]
    rules += [
        f"filter add dev lo parent 1: u32 match ip {end} {port} 0xffff flowid 1:0"
        for end in ("sport", "dport")
        for port in SERVERS_OWN_PORTS
    ]
    rules += ["qdisc add dev lo parent 1:1 bfifo limit 4mb"]
    for rule in rules:
        run("tc", *rule.split())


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
        os.sync()
        time.sleep(STEP_S)

    yield from (("sync, no archive", job.step()) for _ in range(4))
    settle()
    targets = f"{SERVER}/bench/plain-[1-{job.weights.nbytes // (EXTENT_MIB << 20)}]"
    parallel = ["--parallel", "--parallel-immediate", "--parallel-max", str(PARALLEL)]
    yield "whole, curl", timed(lambda: run(*CURL, *parallel, "-T", folder / "extent", targets))
    settle()
    store.configure("m", archive=url, archive_every=1)
    yield "whole, archive", timed(lambda: store.archive("m"))
    yield from (("sync, archiving each", job.step()) for _ in range(4))
    store.wait_archived("m")
    yield (
        "restore",
        timed(lambda: run(sys.executable, "-m", "reshard", "archive", "restore", "m", url, "--as", "copy")),
    )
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
    parser.add_argument("--rounds", type=int, default=3)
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
        stack.enter_context(running(Path(__file__).parents[2] / "testing/s3-server", folder / "s3"))
        for request in (
            ["-X", "PUT", f"{SERVER}/bench"],
            ["-T", str(folder / "extent"), f"{SERVER}/bench/up"],
        ):
            run(*CURL, "--retry", "60", "--retry-delay", "1", "--retry-all-errors", *request)
        stack.enter_context(local_cluster())
        store = stack.enter_context(reshard.connect())
        job = Job(store, args.mib)
        job.sync()
        job.step()
        if args.mbit:
            throttle(args.mbit)
        for number in range(args.rounds):
            for what, took in one_round(store, job, folder, f"s3://bench/{number}"):
                seconds.setdefault(what, []).append(took)
    for what, times in seconds.items():
        print(f"{what}: median {statistics.median(times):.3f} s, from {min(times):.3f} to {max(times):.3f}")


if __name__ == "__main__":
    main()
