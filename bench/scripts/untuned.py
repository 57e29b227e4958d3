"""Time what a workload file can't describe: `python bench/scripts/untuned.py [CASE ...]`.

Each case gets a fresh `reshard up` on loopback. Needs NumPy and safetensors.
"""

import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

import reshard

COMMAND = [sys.executable, "-m", "reshard"]
Arrays = dict[str, np.ndarray]


@contextlib.contextmanager
def cluster() -> Iterator[tuple[reshard.Store, Path]]:
    with tempfile.TemporaryDirectory(prefix="reshard-", dir="/var/tmp") as folder:
        os.environ["RESHARD_RUNTIME_DIR"] = f"{folder}/run"
        with subprocess.Popen(
            [*COMMAND, "up", "--json", "--dir", f"{folder}/up"], stdout=subprocess.PIPE
        ) as up:
            try:
                assert up.stdout
                os.environ["RESHARD_URL"] = json.loads(up.stdout.readline())["url"]
                with reshard.connect() as store:
                    yield store, Path(folder)
            finally:
                up.terminate()


def seconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def report(what: str, times: list[float]) -> None:
    median, worst = statistics.median(times) * 1e3, max(times) * 1e3
    print(f"{what}: median {median:.1f} ms, worst {worst:.1f} ms of {len(times)}")


def tensors(shapes: list[tuple[int, int]]) -> Arrays:
    random = np.random.default_rng(1)
    return {f"t.{i}": random.integers(0, 1 << 31, shape, np.int32) for i, shape in enumerate(shapes)}


def whole(arrays: Arrays) -> list[reshard.Shard]:
    return [reshard.Shard(name, array) for name, array in arrays.items()]


def get(store: reshard.Store, _: Path) -> None:
    """One-off reads, of the newest version and of one that only the disks have."""
    arrays = tensors([(32, 32), (8192, 8192)])
    with store.writer("m", whole(arrays)) as writer:
        newest = [writer.publish().wait() for _ in range(3)][-1]
    reads = [
        ("4 KiB", "t.0", np.s_[:], 200),
        ("256 MiB", "t.1", np.s_[:], 5),
        ("1 MiB of columns", "t.1", np.s_[:, :32], 5),
    ]
    for place, version in [("memory", newest), ("disk", 1)]:
        for what, name, index, repeats in reads:
            read = partial(store.get, "m", name, version=version, index=index)
            report(f"get {what} from {place}", [seconds(read) for _ in range(repeats)])
            assert np.array_equal(read(), arrays[name][index])


def files(_: reshard.Store, folder: Path) -> None:
    """Whole commands, with the interpreter's start."""
    inputs = {
        "4 KiB": [(32, 32)],
        "50,000 tensors of 1 KiB": [(16, 16)] * 50_000,
        "512 MiB": [(2048, 2048)] * 32,
    }

    def run(*arguments: str) -> float:
        return seconds(lambda: subprocess.run([*COMMAND, *arguments], check=True, capture_output=True))

    report("--version", [run("--version") for _ in range(3)])
    for what, shapes in inputs.items():
        save_file(tensors(shapes), folder / "import.safetensors")
        for verb in ["import", "export"]:
            report(f"{verb} {what}", [run(verb, what, f"{folder}/{verb}.safetensors") for _ in range(3)])


def syncs(store: reshard.Store, model: str, arrays: Arrays, versions: int) -> list[float]:
    """Publish to read, for each version."""
    sources, copies = ({name: array.copy() for name, array in arrays.items()} for _ in range(2))
    times = []
    with store.writer(model, whole(sources)) as writer, store.reader(model, whole(copies)) as reader:
        for _ in range(versions):
            for array in sources.values():
                array ^= 0x55555555
            times.append(seconds(lambda: reader.fetch(writer.publish().wait())))
            assert all(np.array_equal(copies[name], sources[name]) for name in arrays)
    return times


def models(store: reshard.Store, _: Path) -> None:
    """The same bytes as one model and as eight, and a small model beside a large one."""
    large, eighth, small = tensors([(1024, 1024)] * 32), tensors([(1024, 1024)] * 4), tensors([(32, 32)])
    report("one model of 128 MiB", syncs(store, "one", large, 8)[1:])
    with ThreadPoolExecutor(8) as threads:
        each = threads.map(lambda k: syncs(store, f"eighth-{k}", eighth, 8)[1:], range(8))
        report("each of 8 models of 16 MiB", [took for times in each for took in times])
        report("4 KiB alone", syncs(store, "small", small, 200)[1:])
        beside = threads.submit(syncs, store, "one", large, 12)
        times: list[float] = []
        while not beside.done():
            times += syncs(store, "small", small, 20)[1:]
        report("4 KiB beside 128 MiB", times)
        report("128 MiB beside 4 KiB", beside.result()[1:])


def one_by_one(store: reshard.Store, _: Path) -> None:
    """Eight readers on one host, each of which fetches as soon as it has opened."""
    arrays = tensors([(1024, 1024)] * 32)
    outs = [{name: np.ones((1024, 128), np.int32) for name in arrays} for _ in range(8)]
    with store.writer("m", whole(arrays)) as writer, contextlib.ExitStack() as stack:
        readers = []

        def join(rank: int) -> None:
            shards = [reshard.Shard(name, out, offset=(0, rank * 128)) for name, out in outs[rank].items()]
            readers.append(stack.enter_context(store.reader("m", shards)))
            readers[-1].fetch()

        writer.publish().wait()
        report("open and fetch 16 MiB", [seconds(partial(join, rank)) for rank in range(8)])
        times = []
        with ThreadPoolExecutor(8) as threads:
            for _ in range(4):
                writer.publish().wait()
                times.append(seconds(lambda: list(threads.map(lambda reader: reader.fetch(), readers))))
        report("all eight fetch a later version", times)
    assert all(np.array_equal(np.hstack([out[name] for out in outs]), arrays[name]) for name in arrays)


def ragged(_: reshard.Store, folder: Path) -> None:
    """20,000 tensors, no two of one shape, from 32 writers to 32 readers."""
    workload = {
        "name": "ragged",
        "versions": 3,
        "tensors": [
            {"name": f"t.{i}", "shape": [32 + i % 100, 8 + i // 100], "dtype": "u8"} for i in range(20_000)
        ],
        "writers": {"mesh": [32], "rules": [{"match": "*", "placements": ["S0"]}]},
        "readers": [
            {"name": "columns", "mesh": [4, 8], "rules": [{"match": "*", "placements": ["R", "S1"]}]}
        ],
    }
    (folder / "ragged.json").write_text(json.dumps(workload))
    subprocess.run([*COMMAND, "bench", folder / "ragged.json"], check=True)


CASES = {case.__name__: case for case in [get, files, models, one_by_one, ragged]}

if __name__ == "__main__":
    for chosen in sys.argv[1:] or CASES:
        with cluster() as arguments:
            CASES[chosen](*arguments)
